# A nearly full disk makes a record with an interrupted write unreadable

- **ID:** writes-6. **Promises:** reads continue while a write quorum accepts write-backs (docs/storage.md). **Status:** fixed.
- **Found by:** a model-run tester of the write protocol.
- **Symptom:** A writer died after its Store had reached six servers, and three disks then refused new data. One refused edit raised the promises, and every later read timed out until space was freed.
- **Cause:** The promises refused the write-back, so the read ran an empty ballot. That counted as new data, both in the size that a Prepare reports and in its Store.
- **Fix:** The Prepare and the Store of a read's empty ballot are marked as a write-back, and use that reserve. An agent's Prepare uses it too.
- **Test:** `TestEmptyBallotOfAReadUsesTheReserveForWriteBacks` in internal/harness/simulation, which timed out before the fix.
- **Cost:** An empty ballot takes the reserve on every member, whereas a write-back takes it only on those that lack the version.
- **Failed attempts:** None.
