# Intact volumes count as old in every partition after one start without them

- **ID:** core4-3, storage5-5. **Promises:** A1, F5. **Status:** open.
- **Found by:** model-run testers of the core and of storage.
- **Symptom:** Eleven of 20 servers ran for 10 s on empty directories, and then on their volumes again. Half of the records needed `recover`.
- **Cause:** The fix of [storage2-3](bug-empty-start-hides-old-disks.md) takes a directory for replaced as a whole once its replacement had one active partition.
- **Fix:** None. The volumes keep their data, which `recover` returns to service.
- **Test:** `TestReturnedDirectoryIsOldOnlyWhereItsReplacementHasServed` in internal/harness/simulation is an expected failure.
- **Cost:** An outage that release 0.3.0 did not have. That release served the volumes even if they had missed writes.
- **Failed attempts:** The agent saved the partitions that the replacement had not served, and left those `recovering` when the volume returned.
  That caused [stale reads](bug-outdated-partition-list-hides-old-disks.md), and was removed. It also failed when volumes returned a second apart (storage5-5): each let the agent activate more partitions on the other empty directories.
  Only the replacement knows what it has served, and it is gone when the volume returns. A safe rule needs each activation recorded elsewhere first.
