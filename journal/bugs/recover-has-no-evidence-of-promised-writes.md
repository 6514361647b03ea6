# `recover` served an overwritten value although two survivors had promised the later writes

- **IDs:** 0.6 regressions-2, listed-25. **Promises:** T6 and T7 held, because the record was listed as "may be stale". **Status:** fixed where a survivor has saved a trace of a later write.
- **Found by:** a model-run tester of regressions, on real processes.
- **Symptom:** Two members get only the Prepares of two conditional writes. Seven disks are lost, and the last returns from a snapshot. After `recover --accept-data-loss`, a read returned the old value. Release 0.4.0 left the record undecided.
- **Cause:** Promises are only in memory, so the survivors' restart erased the last trace of the writes.
- **Fix:** A server [saves such traces](../missed-writes.md) in the background, and `recover` leaves the record undecided.
  The first fix omitted the Query of a plain write, so the same script without `--if-version` still got the old value on real processes. It also lost the last second's traces at a clean stop. Both now leave the record undecided.
- **Tests:** internal/harness/simulation/promised_writes_test.go, and `TestCloseSavesTheLatestMissedWrites` in internal/protocol/replica.
  `TestRecoveryLeavesARecordWithAnUnseenWriteUndecided` and `TestRecoveryLeavesARecordWithAnUnsavedPromiseUndecided` are the expected failures for the two cases below.

## What remains

1. **No survivor has received a Query, a Prepare or a Commit of the write.** A write needs only eight members, so this can happen without any further fault. In the twin run nobody writes the record, and the same disks are lost.
   The survivors' disks and memories are equal in both runs. Disk positions show that a snapshot is old, but not which record has changed. So `recover` must treat this record like every unchanged one, and leaving all of those undecided is no recovery.
   Release 0.4.0 served the old value here too.
2. **The survivors crash before they have saved the trace,** which takes up to about a second, or have since missed over 3,072 other writes, or the file is damaged. Release 0.4.0 synced each promise, and so had no such window.
   A survivor outside the write's quorums delays no acknowledgement, so under any design it can crash between a message's arrival and its fsync. Its disk then equals that of case 1, and the same twin applies.
   A survivor in the quorum of the Query or Prepare, and not in the Store's, could delay its reply. Without an fsync in between, a power loss right after the reply leaves the disk that it had before the request.
   That disk is the same whichever record was requested, or if none was. So `recover` either serves this record's old value, or leaves undecided every record for which the server would have replied without an fsync.
   A durable mark for a range of records or a period of time is therefore no way out: it disputes each unchanged record that it covers, and a mark that covers only written records needs an fsync before each record's first promise.
   That fsync would close this part, and nothing less does. Saving the file took 2.5 to 3.6 ms on a loaded machine, against 1.1 to 1.6 µs for a trace in memory. It would add a second fsync to every write, and case 1 would keep the promise as it is, so it was not adopted.
   The proof does not cover a killed process on a machine that stays up. A write to the page cache before each reply would outlast that. It was not built, and would let a frozen file system block every promise.
   An overflow or a damaged file shows at most that some record has changed. `recover` already lists every record of the partition as "may be stale", and serves them only after `--accept-data-loss`.
