# `recover` serves an overwritten value although two survivors had promised the later writes

- **IDs:** 0.6 regressions-2, listed-25. **Promises:** T6 and T7 hold, because the record is listed as "may be stale". **Status:** open; no rule of `recover` can fix it.
- **Found by:** a model-run tester of regressions, on real processes.
- **Symptom:** Two members get only the Prepares of two conditional writes. Seven disks are lost, and the last returns from a snapshot. After `recover --accept-data-loss`, a read returns the old value. Release 0.4.0 left the record undecided.
- **Cause:** Promises are only in memory, so the survivors' restart erases the last trace of the writes.
- **Proof:** Take the run without the two writes, and with the same losses. A Prepare appends nothing and changes no term, so the three surviving disks hold the same records and terms in both runs.
  Disk positions show that the snapshot is old, but not which record has changed. `recover` must therefore treat this record like every unchanged one, and leaving all of those undecided is no recovery.
- **Why promises stay in memory:** Durable promises would cover this schedule, for one more fsync in each conditional write. They would not cover the class:
  a write needs only eight members, so both survivors may miss the Prepare too, and a plain write leaves no promise at all. This was decided on paper, and not built.
- **Test:** the expected failure `TestRecoveryLeavesARecordWithPromisedWritesUndecided`.
