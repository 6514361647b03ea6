# Recover deletes what another directory has restored

- **ID:** s4ops-5. **Status:** open. **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** A client wrote an erased key again, and a backup had that value. After lost disks, a restore stored it, and the suspension stayed. `recover --accept-data-loss` then ran in a copy of the administrator's directory that had the erasure. It deleted the value, named no key, and exited with 0. Release 0.6.0 keeps the value.
- **Cause:** Only the restoring directory's `BackupErasures` says that the backup follows the erasure. Without that entry, `isFromLaterBackup` is false, and the restored version is below the logged tombstone.
- **Rule that would fix it:** Keep and name a restored copy whose backup the log does not know, or order it by its `BackupPosition`.
- **Test:** `TestNewValueThatAnotherDirectoryHasRestoredIsKeptOrNamed` in internal/admin/fhirimport, as an expected failure.
