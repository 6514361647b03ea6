# A suspension ended although a foreign restore had finished

- **ID:** tools10-6. **Promises:** the runbook for lost disks. **Status:** fixed.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** After `recover` and a restore of another cluster's later backup, a restore of the own one exited with 0, and the foreign values were served.
- **Cause:** `CheckRecovery` looked only for an unfinished restore of a later foreign backup.
- **Fix:** Any restore of another cluster's backup during a recovery's suspension keeps that suspension.
- **Test:** `TestForeignRestoreKeepsARecoverysSuspension` in internal/admin/backup; mutation `foreign-restore-ends-a-suspension`.
- **Cost:** If the foreign restore was intended, the operator ends the suspension with `recover --accept-data-loss`. The check knows only the restores with the same `admin.toml` (see tools12-2).
- **Failed attempts:** None.
