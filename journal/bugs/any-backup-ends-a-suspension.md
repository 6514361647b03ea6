# An old, empty or foreign backup ended the suspension after `recover`

- **ID:** recovery-lead-2. **Promises:** B3, T7. **Status:** fixed.
- **Found by:** reading.
- **Symptom:** After the restore of the wrong file, clients read stale values and missing records, and the right backup could no longer order them.
- **Cause:** Restore checked only that the backup was whole.
- **Fix:** The backup must be the cluster's own, have a record, and be no older than the last complete export, whose time is in the administrator's state directory.
- **Test:** `TestOnlyTheLatestBackupEndsTheSuspensionOfARecovery` in test/e2e; `TestOldEmptyOrForeignBackupEndsNoSuspensionOfARecovery` in internal/admin/fhirimport; mutations `old-backup-ends-a-suspension`, `empty-backup-ends-a-suspension` and `foreign-backup-ends-a-suspension`.
- **Cost:** Any other backup needs `recover --accept-data-loss` afterwards. Restore does not know of an export with another state directory, or by release 0.3.0.
- **Failed attempts:** On paper. A record with the time is lost with the disks, and an entry in the map would make each export sign an epoch.
