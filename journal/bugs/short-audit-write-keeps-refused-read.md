# A short write or a failed fsync records a refused read as `ok`

- **ID:** gateway-lead-10. **Promises:** H12. **Status:** fixed.
- **Found by:** a model-run tester of the gateway, by reading the short write; the failed fsync by a model-run review of the fix.
- **Symptom:** In Go tests, a refused read kept an `ok` entry without a correction if the disk filled just before its newline, or if its fsync failed.
- **Cause:** Only a timeout and the lines before a failed write led to corrections.
- **Fix:** A refused entry gets a correction if any of its bytes was written. After a failure the log syncs 1, 2, 4 and more lines at a time, so a disk whose fsyncs keep failing gets one line for each attempt, and corrections do not accumulate.
- **Test:** `TestEntryWithoutItsNewlineIsCorrected` and `TestFailedSyncsAreCorrectedWithBoundedOutput` in internal/gateway; mutations `audit-ignores-short-write` and `audit-retries-whole-batch`.
- **Cost:** The first batch after a failure takes about log2(n) more fsyncs for n lines. A correction may name an entry that is cut off or lost.
- **Failed attempts:** None.
