# A disk that returned during a suspension served an erased value

- **ID:** s3ops-8. **Status:** fixed. **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** After lost disks, an earlier backup was restored. A disk that had missed an erasure then returned, and `settle` chose its copy. The latest restore exited with 0, and clients read the value.
- **Cause:** The first restore wrote the tombstone again with the record's first version, and logged that in place of the original. The test of the fix showed the reverse too: a repeated tombstone above a choice of `settle` hid a later backup's new value.
- **Fix:** The log keeps the original tombstone until the suspension ends, and a repeated tombstone counts as no newer than its original; see [the rules of an erasure's order](../erasure-order.md).
- **Test:** `TestDiskThatReturnsAfterARepetitionServesOnlyNewData` and `TestLaterBackupReplacesARepeatedTombstone` in internal/admin/fhirimport.
- **Cost:** The log has the additional field `replacedTombstones`.
- **Failed attempts:** None.
