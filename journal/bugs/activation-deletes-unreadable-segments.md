# One partition's activation deleted the unreadable data of all

- **ID:** storage2-1. **Promises:** B2, F3. **Status:** fixed.
- **Found by:** a model-run tester of the storage fixes.
- **Symptom:** After 12 s of read errors on 15 of 20 servers, all 15 had deleted an intact segment.
- **Cause:** The fix of [disks-3](read-errors-delete-the-log.md) gave an unreadable tail up at the first activation, although other groups had too few sources.
- **Fix:** The metadata lists, for each tail, the partitions that were activated without it. Replay ignores only their entries, and the tail stays until every partition is active.
- **Test:** `TestActivationGivesUpTheUnreadableEntriesOfItsPartitionOnly` in internal/protocol/replica; mutation `first-activation-releases-the-tails`.
- **Cost:** One more field in metadata of format 2.
- **Failed attempts:** The first fix had judged this case too rare for that field.
