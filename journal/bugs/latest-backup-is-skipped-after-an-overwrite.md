# After lost disks, the latest backup was skipped

- **Status:** fixed (0.6 restore-1).
- **Found by:** a model-run tester of restore.
- **Symptom:** After `recover`, an outdated backup was restored with `--overwrite`, and then the latest one, as the error advised. That exited with 0 and ended the suspension, and every record had the outdated value.
- **Cause:** Each `--overwrite` of the cluster's own backup stamped its values with the current time, which ranked them above every backup.
- **Fix:** While a recovery awaits its restore, a whole `--overwrite` keeps the backup's position, also in partitions that are not suspended. A selection still counts as the operator's choice.
- **Test:** `TestLatestBackupReplacesAWholeOverwriteDuringASuspension` in internal/admin/backup.
- **Cost:** An operator who prefers an older backup to the latest one must not restore the latest afterwards, and ends the suspension with `recover --accept-data-loss`.
- **Failed attempts:** None.
