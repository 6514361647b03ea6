# After an outage, a hot record refuses every PUT with a request ID

- **ID:** gateway6-2. **Promises:** F5, C7, B11. **Status:** fixed.
- **Found by:** a model-run tester of the gateway's fixes.
- **Symptom:** After an outage of 12 s, 400 of 400 PUTs of one record got 503, at ten a second.
- **Cause:** The wait in the gateway's queue could use the whole timeout, so each write got its turn too late to finish.
- **Fix:** A write waits for at most half of its timeout, and leaves the queue when its caller disconnects. Its timeout [starts after that wait](slow-writes-collapse-write-queue.md).
- **Test:** `TestOverloadedRecordKeepsItsThroughput` and `TestClosedConnectionLeavesTheWriteQueue` in internal/gateway; mutations `write-queue-uses-the-whole-timeout` and `write-queue-keeps-closed-connections`. At three PUTs a second, the reproduction and its control pass. At its original ten it still fails, because that exceeds [the record's rate](puts-with-request-ids-collapse.md): 187 of those 400 succeed.
- **Cost:** A burst through one gateway gets 503 for the writes that have not started after 5 s.
- **Failed attempts:** None.
