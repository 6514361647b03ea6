# An outdated backup ended a recovery's suspension after an incomplete export

- **ID:** restore9-1. **Promises:** R3. **Status:** fixed.
- **Found by:** a model-run tester of restore.
- **Symptom:** After `recover` and the restore of an incomplete last export, a backup older than the last complete one exited with 0. An omitted record answered "not found".
- **Cause:** The fix of tools8-4 accepted every earlier backup once the last export was restored.
- **Fix:** `last-export.json` lists each export until a later one is complete or omits the same records. All listed exports must be restored.
- **Test:** `TestRecoveryRequiresEveryExportThatMayHoldAnOmittedRecord` in internal/admin/backup.
- **Cost:** One more restore for each distinct set of omitted records since the last complete export. The check knows only the exports of one state directory.
- **Failed attempts:** None.
