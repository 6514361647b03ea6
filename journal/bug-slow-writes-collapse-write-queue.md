# A record's write queue collapses if one write takes over half of the timeout

- **ID:** gateway7-1. **Promises:** F5, C7. **Status:** open.
- **Found by:** a model-run tester of the gateway's fixes. Release 0.3.0 ignores request IDs, and lacks this bug.
- **Symptom:** At 16 Mbit/s, a PUT of 500 KB with a request ID takes 7 s of its 10. With one every 3 s on one record, only the first of 16 succeeds. All succeed at one every 8 s, or without IDs.
- **Cause:** The turn goes to the oldest waiting write, which has [as little as half of its timeout](bug-outage-leaves-write-queue-collapsed.md) left. It times out, and so delays the next one as long.
- **Fix:** None.
- **Test:** `TestOverloadedRecordWithSlowWritesKeepsItsThroughput` in internal/gateway, as an expected failure.
- **Cost:** None.
- **Failed attempts:** Refusing a write that has no more time left than the previous turn took passes that test. But one stall then empties the queue: after a write had stalled for 9 s, all six behind it were refused, although they succeed without the rule (`TestWritesBehindAStalledWriteSucceed`). A stall is the more common fault, so the rule was not kept.
