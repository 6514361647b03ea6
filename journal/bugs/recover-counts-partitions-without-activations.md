# `recover` reported partitions that it had not activated

- **ID:** keys16-3. **Promises:** none. **Status:** fixed.
- **Found by:** a model-run tester of revocations.
- **Symptom:** The revocation list of a late server could not be downloaded. `recover` exited with 1 and activated nothing, but printed "Recovered 64 partitions".
- **Cause:** [An earlier fix](recover-skips-a-slow-revocation-list.md) skips the activations of a batch after its partitions have been counted.
- **Fix:** The partitions of that batch count as failed, and their records are not counted.
- **Test:** `TestRecoverCountsNoPartitionAfterAFailedLateDownload` in internal/harness/simulation; mutation `recover-counts-a-batch-without-activations`.
- **Cost:** None.
- **Failed attempts:** None.
