# A full audit log records refused reads as `ok`

- **ID:** clients8-5. **Promises:** H12. **Status:** fixed.
- **Found by:** a model-run tester of the clients.
- **Symptom:** While the log's disk filled 20 times, up to 55 reads that got 503 had an `ok` entry without a correction.
- **Cause:** A batch of entries that failed at one line refused all its requests, and only a timeout [added corrections](refused-read-is-logged-as-ok.md).
- **Fix:** The entries before the failed line are synced, and their requests are answered.
- **Test:** `TestFullPipeGetsOnlyTheEntriesOfAnsweredReads` in internal/gateway. The reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** A correction for each of those entries let [a slow collector stop the gateway](slow-audit-collector-stops-gateway.md).
