# The advice after a foreign restore reverted the writes that survived a recovery

- **ID:** tools12-1. **Promises:** B2, T6. **Status:** fixed.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** The error and the runbook prescribed `restore --overwrite`, which replaced `penicillin` with the backup's `none`.
- **Cause:** The advice had no selection, and the dry run listed a foreign value as an edit.
- **Fix:** After a recovery, the dry run gives the reason `restored` to a value that may be from another cluster's backup. The advice overwrites only those, with `--key`.
- **Test:** `TestAdviceAfterAForeignRestoreKeepsTheSurvivingWrites` in internal/admin/backup; mutation `foreign-value-is-listed-as-an-edit`.
- **Cost:** The list also has the values of an earlier `--overwrite` or a backup of release 0.3.0, which have no position. Records that only the other cluster has are readable until they are deleted.
- **Failed attempts:** Replacing foreign values automatically was rejected on paper: an intended restore from before the loss looks the same.
