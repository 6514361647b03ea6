# After `export --omit-undecryptable`, no restore ended a recovery's suspension

- **ID:** tools8-4. **Promises:** the manual's `--allow-incomplete`. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** The complete earlier backup demanded the restore of the later one, which had just finished.
- **Cause:** The check knew the last export, but not whether it had been restored.
- **Fix:** It uses the list of restores of tools8-3.
- **Test:** `TestOlderBackupEndsASuspensionOnlyAfterTheLaterRestore` in internal/admin/backup.
- **Cost:** None.
- **Failed attempts:** Not recording such an export was rejected on paper: the earlier backup alone would then end the suspension with stale values.
