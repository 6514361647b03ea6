# A lone restore reported a concurrent one

- **ID:** recovery5-7. **Promises:** X5. **Status:** fixed.
- **Found by:** a model-run tester of the recovery's fixes.
- **Symptom:** The restore exited with 1 and left the new cluster suspended.
- **Cause:** The backup had the record of keyless deletions, so the restore changed what it compared at its end.
- **Fix:** A restore merges that record into the cluster's before its other writes.
- **Test:** `TestBackupCarriesTheKeylessDeletionsOfItsCluster` in internal/admin/backup. The find's reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
