# `settle` took a record with only unreadable copies for an invention

- **ID:** storage5-1. **Promises:** B2, F3, T4. **Status:** fixed.
- **Found by:** a model-run tester of storage.
- **Symptom:** During transient read errors on ten servers, `settle` said that no server held a genuine version, and advised `--delete`. That erased an acknowledged write. `recover` suspended the partitions without naming the errors.
- **Cause:** A listing omits unreadable versions, and nothing told them from absent ones. The record's activation then discards them for good.
- **Fix:** A List reply says whether read errors may hide versions of its partition. `settle` then refuses every choice, and `recover` every partition that it cannot prove current, unless `--discard-unreadable` is passed. Both name the servers, as does `status` if records are undecided.
- **Test:** `TestSettleKeepsUnreadableVersions`, `TestRecoverKeepsUnreadableVersions` and `TestAdministratorCanDiscardUnreadableVersions` in internal/harness/simulation; mutations `settle-ignores-read-errors` and `recover-ignores-read-errors`. The reproduction and its control pass.
- **Cost:** One optional byte in a List reply of revision 4. A liar, or a bad sector under another record of the partition, can make the flag necessary.
- **Failed attempts:** None.
