# An older backup ended the suspension of an interrupted restore

- **ID:** tools8-3. **Promises:** R3. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** A restore into a new cluster was killed. The restore of an older backup exited with 0, and most records answered "not found".
- **Cause:** Nothing recorded which restores had started.
- **Fix:** `last-export.json` lists the restores that started and finished during a suspension. An unfinished restore of a later backup keeps it.
- **Test:** `TestOlderBackupEndsASuspensionOnlyAfterTheLaterRestore` in internal/admin/backup; mutation `older-backup-ends-an-unfinished-restore`.
- **Cost:** None. The check knows only the restores of one state directory.
- **Failed attempts:** None.
