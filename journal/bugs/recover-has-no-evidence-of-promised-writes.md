# `recover` served an overwritten value although two survivors had promised the later writes

- **IDs:** 0.6 regressions-2, listed-25. **Promises:** T6 and T7 held, because the record was listed as "may be stale". **Status:** fixed where a survivor has saved a trace of a later write.
- **Found by:** a model-run tester of regressions, on real processes.
- **Symptom:** Two members get only the Prepares of two conditional writes. Seven disks are lost, and the last returns from a snapshot. After `recover --accept-data-loss`, a read returned the old value. Release 0.4.0 left the record undecided.
- **Cause:** Promises are only in memory, so the survivors' restart erased the last trace of the writes.
- **Fix:** A server [saves such traces](../missed-writes.md) in the background, and `recover` leaves the record undecided.
- **Tests:** internal/harness/simulation/promised_writes_test.go. `TestRecoveryLeavesARecordWithAnUnseenWriteUndecided` is the expected failure for the rest.

## What remains

1. **No survivor has received a Prepare or a Commit of the write.** A write needs only eight members, so this can happen without any further fault. In the twin run nobody writes the record, and the same disks are lost.
   The survivors' disks and memories are equal in both runs. Disk positions show that a snapshot is old, but not which record has changed. So `recover` must treat this record like every unchanged one, and leaving all of those undecided is no recovery.
   Release 0.4.0 served the old value here too.
2. **The survivors crash before they have saved the trace,** which takes up to about a second, or have since missed over 3,072 other writes, or the file is damaged. Release 0.4.0 synced each promise, and so had no such window.
   A survivor outside the write's quorums delays no acknowledgement, so under any design it can crash between a message's arrival and its fsync. Its disk then equals that of case 1, and the same twin applies.
   An fsync before the reply to each Prepare would help only if the survivor was in the Prepare's quorum and not in the Store's. For that part no proof exists: it [was rejected](../missed-writes.md) for its cost and its false traces, and not built.
   An overflow or a damaged file shows at most that some record has changed. `recover` already lists every record of the partition as "may be stale", and serves them only after `--accept-data-loss`.
