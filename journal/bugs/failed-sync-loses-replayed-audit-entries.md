# A failed fsync after `copytruncate` loses audit entries

- **ID:** gateway-lead-11. **Promises:** H13. **Status:** fixed.
- **Found by:** a model-run review of the audit log.
- **Symptom:** In a Go test, the entries that were appended again after a truncation were never synced if the first fsync failed.
- **Cause:** A line counted as replayed once it was written, and a later fsync does not cover the pages of a failed one.
- **Fix:** It counts once it is synced.
- **Test:** `TestReplayIsRepeatedAfterAFailedSync` in internal/gateway; mutation `audit-replay-is-not-synced`.
- **Cost:** One more fsync after a truncation.
- **Failed attempts:** None.
