# A slow collector of the audit pipe stops the gateway

- **ID:** gateway8-1. **Promises:** H12. **Status:** fixed.
- **Found by:** a model-run tester of the gateway.
- **Symptom:** After one burst, every request got 503, and the collector received the same entries up to 64 times. On a full disk, such copies used up the freed space.
- **Cause:** A batch that failed at one line failed as a whole. Each retry wrote its retained lines from the first, and failed before the last.
- **Fix:** The lines before the failed one are synced and leave the queue. Their requests are answered, so they need no corrections.
- **Test:** `TestFullPipeGetsOnlyTheEntriesOfAnsweredReads`, `TestRetainedEntriesUseFreedSpaceOnce` and `TestAuditLogUnderRandomFaults` in internal/gateway; mutation `audit-repeats-durable-lines`. The reproduction passes with GETs and with PUTs, without a repeated entry.
- **Cost:** One fsync for a partly written batch.
- **Failed attempts:** None.
