# Recover deletes what another directory has restored

- **ID:** s4ops-5. **Status:** fixed. **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** A client wrote an erased key again, and a backup had that value. After lost disks, a restore stored it, and the suspension stayed. `recover --accept-data-loss` then ran in a copy of the administrator's directory that had the erasure. It deleted the value, named no key, and exited with 0. Release 0.6.0 keeps the value.
- **Cause:** Only the restoring directory's `BackupErasures` says that the backup follows the erasure. Without that entry, `isFromLaterBackup` is false, and the restored version is below the logged tombstone.
- **Fix:** `mayBeFromLaterBackup` keeps a copy whose backup the log does not know, unless that backup precedes the erasure. The command names the key and exits with 1.
  The copy's `BackupPosition` decides if it is comparable with the tombstone. Otherwise the backup's start does.
- **Test:** `TestNewValueThatAnotherDirectoryHasRestoredIsKeptOrNamed` and `TestReturnedCopyFromAnEarlierBackupIsDeleted` in internal/admin/fhirimport.
- **Cost:** Exit code 1 for a new value. For another cluster's backup, or one from before an earlier recovery, the order relies on the clocks.
- **Failed attempts:** None was built. Keeping every unknown copy would also keep the erased copies of each moved cluster, because a restore logs no backup before the first erasure.
