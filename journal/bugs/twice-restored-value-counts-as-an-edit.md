# Records that release 0.2.0 had restored twice silently ignored every later backup

- **ID:** backup-12. **Promises:** X7, U1. **Status:** fixed.
- **Found by:** a model-run tester of backup, restore and upgrade.
- **Symptom:** A standby cluster kept the values of backup 2 after backup 3 was restored, with exit code 0.
- **Cause:** Provenance format 1 has no sequence. Above the record's first version, a restored value and a retracted edit therefore have the same
  bytes, and restore assumed the edit.
- **Fix:** The case is ambiguous, so restore keeps such a record, reports it as `unknown-history` and exits with 1. One `--overwrite` gives it a
  provenance of format 2. Import's own records, which no client edits, are replaced.
- **Test:** `TestValueThatTheSecondReleaseMayHaveRestoredIsAnError` in internal/admin/backup.
  The reproduction and its control pass.
- **Cost:** Such a cluster needs `--overwrite` once.
- **Failed attempts:** None.
