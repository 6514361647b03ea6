# After `recover` or an interrupted restore, lost records read as not found and stale ones as current

- **ID:** KB10. **Promises:** R3, T7. **Status:** fixed.
- **Found by:** an earlier model-run review, by reading.
- **Symptom:** Clients got answers as soon as `recover` had activated a partition. The following restore took a stale value for an edit, and kept it.
- **Cause:** Nothing distinguished a partition that awaited its restore from a complete one.
- **Fix:** `recover` suspends the partitions in which it may lose writes, and `restore` suspends an empty cluster ([generations](../generations.md)). No client writes there, so a restore replaces every value below the backup's version. A whole, complete restore ends the suspension, and so does `recover --accept-data-loss`. If the backup is from before an earlier suspension ended, a lower version may be a later edit; the restore then keeps it and leaves the suspension.
- **Test:** `TestRecoveredPartitionsAwaitTheRestore`, `TestBackupFromBeforeAnAcceptedLossReplacesNoEdit` and `TestEmptyClusterIsSuspendedUntilItsRestoreHasFinished` in test/e2e; `TestRecoveredPartitionRefusesClientsUntilItIsResumed` in internal/harness/simulation; mutations `recover-suspends-nothing`, `server-ignores-a-suspended-partition` and `restore-ends-a-later-suspension`.
- **Cost:** Those partitions are unavailable until the restore ends. A restore with `client.toml` cannot sign, so it suspends nothing and cannot write in a suspended partition. A write that is in no backup and on no disk leaves no trace, so no rule can detect its loss.
- **Failed attempts:** None.
