# A suspension ends although a foreign restore has finished

- **ID:** tools10-6. **Promises:** the runbook for lost disks. **Status:** open.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** After `recover` and a restore of another cluster's later backup, a restore of the own one exits with 0, and the foreign values are served.
- **Cause:** `CheckRecovery` looks only for an unfinished foreign restore.
- **Fix:** Untried: refuse after a finished one too.
- **Test:** The expected failure `TestKnownBugFinishedForeignRestoreIsServed` in internal/admin/bulk.
- **Failed attempts:** None.
