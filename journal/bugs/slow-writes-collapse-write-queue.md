# A record's write queue collapses if one write takes over half of the timeout

- **ID:** gateway7-1. **Promises:** F5, C7. **Status:** fixed.
- **Found by:** a model-run tester of the gateway's fixes. Release 0.3.0 ignores request IDs, and lacks this bug.
- **Symptom:** At 16 Mbit/s, a PUT of 500 KB with a request ID takes 7 s of its 10. With one every 3 s on one record, only the first of 16 succeeds. All succeed at one every 8 s, or without IDs.
- **Cause:** The turn went to the oldest waiting write, which had [as little as half of its timeout](outage-leaves-write-queue-collapsed.md) left. It timed out, and so delayed the next one as long.
- **Fix:** The timeout starts in the write's turn, as it does after the gateway's waits for memory. No order of the queue suffices, because at one PUT every 6 s only one waits at a time.
- **Test:** `TestOverloadedRecordWithSlowWritesKeepsItsThroughput` in internal/gateway; mutation `write-queue-shortens-the-timeout`. On real processes, with the same ratios at a round trip of 200 ms, 6 of 16 succeed instead of 1.
- **Cost:** Such a PUT or DELETE can take one and a half timeouts.
- **Failed attempts:** Refusing a write that has no more time left than the previous turn took passes that test. But one stall then empties the queue: after a write had stalled for 9 s, all six behind it were refused, although they succeed without the rule (`TestWritesBehindAStalledWriteSucceed`). A stall is the more common fault, so the rule was not kept.
