# After a second `recover`, restore replaced a value that was written after the backup

- **ID:** agents3-3. **Promises:** X6. **Status:** fixed.
- **Found by:** a model-run tester of the fixes for repair agents and the operator's tools.
- **Symptom:** Wednesday's backup held Monday's restored value, and Tuesday's was restored afterwards. After another recovery, restoring Wednesday's backup replaced Tuesday's intact value.
- **Cause:** After a recovery, restore ordered restored values only by their backups, and ignored that the backup's own record came from an older backup.
- **Fix:** It keeps the stored value if that is from a newer backup than the one from which the backup's record was restored, and its version is not lower.
- **Test:** `TestSecondRecoveryKeepsAValueThatWasRestoredAfterTheBackup` in internal/admin/backup. The reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** Comparing the versions alone was rejected: a record that the second recovery loses starts again at its first version.
