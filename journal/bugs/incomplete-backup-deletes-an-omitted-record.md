# An incomplete backup deleted the record that it omitted

- **ID:** restore8-2. **Promises:** X6. **Status:** fixed.
- **Found by:** a model-run tester of the fix of recovery6-7.
- **Symptom:** A client wrote a record after a restored keyless deletion. An export omitted the record, and its restore with `--overwrite` deleted it.
- **Cause:** Restore compared the key with the omitted record's ID, and concluded that the deletion still held.
- **Fix:** It compares the IDs. For a key that the target lacks it cannot, so it lists no carried deletion of an incomplete backup, and reports that. It also reports a damaged or omitted list of deletions.
- **Test:** `TestRandomRestoresMatchTheModel` and `TestRestoreReportsDamagedDeletionsInABackup` in internal/admin/backup; mutation `carried-deletion-replaces-an-omitted-record`.
- **Cost:** The restore of such a backup into another cluster ends with exit code 1.
- **Failed attempts:** None.
