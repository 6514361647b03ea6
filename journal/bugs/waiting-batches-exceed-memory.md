# Batch reads that wait for memory crash the gateway

- **ID:** clients15-4. **Promises:** H8. **Status:** fixed.
- **Found by:** a model-run tester of the gateway.
- **Symptom:** 4,000 callers read batches of 1,000 records of 2 KB, and reconnected when evicted. The gateway had 919 MiB resident, or crashed under `ulimit -d` of 512 MiB.
- **Cause:** A request whose connection was evicted counted toward no limit, but waited for 10 s more, as if its caller had closed only the sending half. A waiting batch was charged for its body, but held the larger parsed keys.
- **Fix:** Closing a connection ends its request's waits for memory and for admission. A waiting batch holds only its body.
- **Test:** `TestEvictedRequestsStopWaiting` and `TestWaitingBatchesHoldNoParsedKeys` in internal/gateway. The reproduction maps 349 and 357 MiB in two runs, and 462 MiB in one over HTTPS.
- **Cost:** A batch that waited parses its body of up to 32 KiB twice. As before, this overload can evict every batch before it completes.
- **Failed attempts:** None.
