# After `recover`, restore compared the versions of two different histories

- **ID:** tools2-4. **Promises:** X6, X7. **Status:** fixed.
- **Found by:** a model-run tester of the fixes for keys and backups.
- **Symptom:** With exit code 0, restore kept an earlier backup's value, left a clinician's entry lost, or deleted a list that an import had created again. The result depended on the number of writes.
- **Cause:** A lost record starts again at its first version, but restore still ordered it against the cluster's own backup by version.
- **Fix:** If a recovery followed the backup, restored values are ordered by their backups. Once the recovery's suspension has ended, any other differing value is kept as `unknown-history`, restore exits with 1, and a restored list opens `restored-ledger`.
- **Test:** `TestOwnBackupsKeepTheirOrderAfterARecovery` and `TestWriteAfterARecoveryIsNotOrderedByItsVersion` in internal/admin/backup; mutation `restore-compares-diverged-versions`. The reproductions and their controls pass, those with imports by the refusal. Two steps were adapted to the suspension: `status` need not succeed after `recover`, and `recover --accept-data-loss` precedes the imports.
- **Cost:** After the suspension, a restore of a backup from before the recovery exits with 1 if a client has changed any selected record. So does a third backup of release 0.3.0 that changes the same record again.
- **Failed attempts:** None.
