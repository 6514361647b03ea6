# Intact volumes count as old in every partition after one start without them

- **ID:** core4-3, storage5-5. **Promises:** A1, F5. **Status:** open.
- **Found by:** model-run testers of the core and of storage.
- **Symptom:** Eleven of 20 servers ran for 10 s on empty directories, and then on their volumes again. Half of the records needed `recover`.
- **Cause:** The fix of [storage2-3](empty-start-hides-old-disks.md) takes a directory for replaced as a whole once its replacement had one active partition.
- **Fix:** None. The volumes keep their data, which `recover` returns to service.
- **Test:** `TestReturnedDirectoryIsOldOnlyWhereItsReplacementHasServed` in internal/harness/simulation is an expected failure.
- **Cost:** An outage that release 0.3.0 did not have. That release served the volumes even if they had missed writes.
- **Failed attempts:** The agent saved the partitions that the replacement had not served, and left those `recovering` when the volume returned.
  That caused [stale reads](outdated-partition-list-hides-old-disks.md), and was removed. It also failed when volumes returned a second apart (storage5-5): each let the agent activate more partitions on the other empty directories.
- **Why it stays open:** Take two runs that differ only in that the replacements serve a partition after the agent's last poll, and acknowledge a write there. In a group with q replaced members, no other server needs to see that write.
  When the volumes return, every disk and the agent's file are the same in both runs, so a rule that serves the partition in one gives a stale read in the other. The expected failure and
  `TestReturnedDirectoryIsOldWhereItMayHaveMissedWrites` are such a pair.
  Recording each activation first does not separate them either. Agents do not coordinate, so one agent's file lacks another's activations. The sources could keep the record, but they may be replacements
  that are gone too, and agents of release 0.3.0 would write none. So a missing record proves nothing.
