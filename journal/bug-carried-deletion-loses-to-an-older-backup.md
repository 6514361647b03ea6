# A keyless deletion in a second cluster's backup deletes no record that is already restored

- **ID:** recovery6-7. **Promises:** X7. **Status:** open.
- **Found by:** a model-run tester of the recovery's fixes.
- **Symptom:** Cluster A's backup with a keyless deletion is restored into B. Cluster C gets A's older backup, and then B's. The restore exits with 0, and the deleted record remains.
- **Cause:** `findTombstoneKeys` ignores the deletions that B has saved. Their record IDs need A's secret, which that restore lacks.
- **Fix:** None. A restore could refuse carried deletions that are new to a cluster with values, unless it also gets their cluster's secrets. Restoring the newest backup first, or giving `settle` the key, avoids the bug.
- **Test:** `TestCarriedKeylessDeletionAppliesAfterAnOlderBackup` in internal/admin/bulk, an expected failure.
- **Cost:** None.
- **Failed attempts:** None.
