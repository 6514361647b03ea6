# A cluster's own backup deleted a later import

- **ID:** restore8-1. **Promises:** X6. **Status:** fixed.
- **Found by:** a model-run tester of the fix of recovery6-7.
- **Symptom:** Cluster B restored A's keyless deletion, was exported, and imported a list under that key. Restoring B's backup deleted the list, with exit code 0.
- **Cause:** The carried deletion kept the header of A's backup, so the rules for a cluster's own backup did not apply.
- **Fix:** A carried deletion is a tombstone of the backup that carries it, below every write of that cluster. In that cluster only `--overwrite` applies it.
- **Test:** `TestImportAfterAKeylessDeletionSurvivesEarlierBackups` and `TestRandomRestoresMatchTheModel` in internal/admin/backup; mutations `deleted-value-replaces-an-import` and `carried-deletion-outranks-its-cluster`.
- **Cost:** None.
- **Failed attempts:** Undoing the fix of recovery6-7 was rejected on paper. Without A's record ID secret, restore would have to refuse every later backup of B in any cluster with a value, and restore8-4 would remain.
