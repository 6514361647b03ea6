# After a recovery, a listed deletion hid a record of the latest backup

- **ID:** restore8-3. **Promises:** R3, X5. **Status:** fixed.
- **Found by:** a model-run tester of the fix of recovery6-7.
- **Symptom:** A client wrote a record after a restored keyless deletion. Another export of that deletion was restored with `--key` of another record. After a recovery, the cluster's own backup skipped the record.
- **Cause:** Every restore listed all deletions with its backup's time, even if they were not selected or the record had a later edit.
- **Fix:** A restore lists only the deletions whose keys the target lacks, each with the `--prefix` that selected it.
- **Test:** `TestOwnBackupRestoresARecordThatFollowedAKeylessDeletion` and `TestRandomRestoresMatchTheModel` in internal/admin/backup; mutations `restore-lists-a-deletion-of-a-written-record` and `keyless-deletion-ignores-its-prefix`.
- **Cost:** The list's format has changed. A restore that changes the list reads the target twice, because a concurrent restore may finish during the first scan.
- **Failed attempts:** None.
