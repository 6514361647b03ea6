# PUTs with request IDs collapse a hot record

- **ID:** gateway5-1. **Promises:** F5, C7. **Status:** fixed; see the last section.
- **Found by:** a model-run tester of the gateway's fixes.
- **Symptom:** At a round trip of 20 ms, 273 of 400 PUTs of one record failed at ten a second. At 70 a second, reads of other records failed too.
- **Cause:** Such a PUT [runs as a conditional write](repeated-blind-write-erases-patch.md) with a turn of its own. It waited for that turn until its deadline, and held one of the gateway's operations.
- **Fix:** These writes, and those with an ID and `If-Match: *`, wait in the gateway's queue for the record, where they hold no operation. One record still accepts only about four a second, and the excess gets 503. Enough gateways together can still fill the cluster's queue, as in KB24.
- **Test:** `TestQueuedWritesDelayNoOtherRecord` in internal/gateway; mutation `write-queue-admits-every-write`. `TestHotRecordAcceptsEveryPutWithARequestID` is an expected failure. The reproduction still fails: at 70 a second, 154 of 2,800 PUTs succeed. All 40 PATCHes of the record and all 40 reads of another succeed.
- **Cost:** None known.
- **Failed attempts:** One stored write acknowledged all that were waiting. That stored none of their IDs, and [lost a write](late-first-copy-erases-patch.md). Storing all their IDs in one slot was not tried: a log has 255 entries, so a few bursts would drop the IDs of earlier writes.

## After 0.4.0

Under ballots the cluster batches these writes, and the gateway admits about 100 of one record at a time.
`TestHotRecordAcceptsEveryPutWithARequestID` in internal/gateway is an ordinary test, and `TestPlainWriterDoesNotStarveABurstOfPuts` in test/e2e sends 200 at once to a real cluster.
The old limit applies until `cluster finish-upgrade`.
