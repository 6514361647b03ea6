# A restore with unapplied deletions counted as finished

- **ID:** restore9-2. **Promises:** X7. **Status:** fixed.
- **Found by:** a model-run tester of restore.
- **Symptom:** A restore into a new cluster reported unapplied keyless deletions. An older backup then ended the suspension, and the cluster served a deleted value.
- **Cause:** `runUnderSuspension` recorded `ErrUnappliedDeletions` as a finished restore.
- **Fix:** Only a restore without an error counts as finished.
- **Test:** `TestOlderBackupEndsNoSuspensionAfterUnappliedDeletions` in test/e2e.
- **Cost:** An earlier complete backup does not end that suspension even if it has the deletions. A later complete backup or `recover --accept-data-loss` is required.
- **Failed attempts:** None.
