# After `recover`, restore demanded the repetition of a mistaken foreign restore

- **ID:** restore9-3. **Promises:** step 5 of the lost-disks runbook. **Status:** fixed.
- **Found by:** a model-run tester of restore.
- **Symptom:** The restore of another cluster's later backup was killed. The cluster's own latest backup then exited with 1 and advised repeating that restore.
- **Cause:** `CheckRecovery` gave one message for every unfinished restore of a later backup.
- **Fix:** The message names the other cluster, and says how to undo a mistaken restore. The suspension remains on purpose: the cluster may hold part of the foreign records.
- **Test:** `TestRecoveryDoesNotDemandTheRepetitionOfAForeignRestore` in internal/admin/backup.
- **Cost:** After such a mistake, the operator still needs `--overwrite` and `recover --accept-data-loss`.
- **Failed attempts:** Ignoring the foreign restore was rejected on paper: the cluster would serve its records without a warning.
