# A wrong write to the record of keyless deletions failed every restore

- **ID:** recovery5-6. **Promises:** X5, X8. **Status:** fixed.
- **Found by:** a model-run tester of the recovery's fixes.
- **Symptom:** Even `restore --overwrite` and `--dry-run` exited with 1.
- **Cause:** The restore decoded the record before it could repair it.
- **Fix:** `--overwrite` replaces a damaged record, and a dry run ignores it. Any other restore names the remedy, because ignoring the record could revive a deleted one.
- **Test:** `TestOverwriteReplacesDamagedKeylessDeletions` in internal/admin/backup. The find's reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
