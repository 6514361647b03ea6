# A keyless deletion applied only to backups with its own cluster's secrets

- **ID:** recovery6-7. **Promises:** X7. **Status:** fixed.
- **Found by:** a model-run tester of the recovery's fixes. The two variants were found by reading.
- **Symptom:** Cluster A's backup with a keyless deletion was restored into B. Cluster C got A's older backup, and then B's. The restore exited with 0, and the deleted record remained.
  It also returned with an older backup of A's predecessor, and survived a `--prefix` of A's newer backup.
- **Cause:** Such a deletion has only a record ID, which needs A's secret, and a restore had only the secrets of its own backup. A selection skipped every keyless deletion.
- **Fix:** The record of keyless deletions also holds their clusters' record ID secrets, each encrypted once more under the value key. Every restore can so match any key.
  It applies a carried deletion as a tombstone of the restored backup, unless that has a record with that key.
- **Test:** `TestCarriedKeylessDeletionAppliesAfterAnOlderBackup` and restore_deletions_test.go in internal/admin/backup; mutations `restore-ignores-a-carried-deletion`, `carried-deletion-replaces-a-record`,
  `carried-deletion-hides-a-record` and `keyless-deletion-keeps-a-stale-value`. On real processes, all three cases failed before the fix and pass with it. The control passes on both.
- **Cost:** Every later backup of B carries the deletion, so its restore needs `admin.toml` and first reads the whole target, unless it has only `--key`. Whoever holds B's secrets learns A's record ID secret, but no value key of A.
- **Failed attempts:** A refusal was rejected on paper. Without A's secret it cannot tell the deleted record from one that a recovery has lost, and it would have to refuse every older backup of another cluster.
