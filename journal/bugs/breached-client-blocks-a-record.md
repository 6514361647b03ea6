# A breached client stores a version that nobody can replace

- **ID:** 0.6 access-7, 0.6 listed-14. **Promises:** IV1, IV4, IV5, IV7, ER3, FL1. **Status:** fixed.
- **Found by:** a model-run tester of access control.
- **Symptom:** A stolen workstation stored request tables that do not decode. `audit`, `changes`, `revert`, `export` and `fleet publish` then failed, and nothing could overwrite or erase those records. The highest term, round or counter blocked a record's writes too.
- **Cause:** Every reader of a table failed on such bytes, and servers admitted numbers that have no successor.
- **Fix:** [Whatever a client can store has a successor](../replaceable-versions.md). A record that cannot be read is a conflict in `revert`, and a row without a key in `audit` and `changes`.
- **Test:** `TestInvalidTableIsReplaced` in internal/protocol/proposer, those in internal/protocol/replica/number_limit_test.go, and `TestDamagedRecordsStopNoInvestigation` in test/e2e.
- **Cost:** The first write of such a record takes two more rounds. For 15 minutes afterwards, its requests with an ID and without one expected version get an unknown outcome.
- **What remains:** A record that got the highest possible number before the servers' upgrade [stays blocked](maximum-counter-blocks-a-record.md). A client can also commit another version on each server, and no vote then decides that record.
- **Failed attempts:** None.
