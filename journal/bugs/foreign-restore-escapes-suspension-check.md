# A foreign restore with a selection, or before a second `recover`, did not keep the suspension

- **ID:** tools12-2. **Promises:** docs/cli.md, Restore. **Status:** fixed.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** The own backup then ended the suspension with exit code 0, and the other cluster's allergy was served.
- **Cause:** The history had only whole restores, and a new `RecoveredEpoch` discarded it.
- **Fix:** It also has the start of a selective foreign restore, and keeps the foreign restores until the suspension ends.
- **Test:** `TestSelectiveForeignRestoreKeepsTheSuspension` in test/e2e and `TestSecondRecoveryKeepsTheRecordOfAForeignRestore` in internal/admin/fhirimport. The mutations are in internal/harness/mutation/foreign_restore.go.
- **Cost:** A selective restore with `admin.toml` first fetches the current map.
- **Failed attempts:** None.
