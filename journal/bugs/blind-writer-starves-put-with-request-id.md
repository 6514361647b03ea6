# One blind writer starves a PUT with a request ID

- **ID:** gateway5-2, gateway6-3. **Promises:** F5, C7. **Status:** fixed under ballots.
- **Found by:** a model-run tester of the gateway's fixes.
- **Symptom:** Beside five plain PUTs a second, five of six PUTs with an ID got 503, both without a condition (gateway5-2) and with `If-Match: *` (gateway6-3).
- **Cause:** Such a PUT [runs as a conditional write](repeated-blind-write-erases-patch.md), and starts again after each blind write. It has to, because a copy in the new chain may have missed its promise. Blind writers ignore the queue.
- **Fix:** None. The examples send an ID only with an ETag or `If-None-Match: *`.
- **Test:** `TestBlindWriterDoesNotStarveARequest` in internal/protocol/conditional, an expected failure for each ID. Both reproductions fail, and their controls pass.
- **Cost:** None.
- **Failed attempts:** A call that found a later chain than at its first read succeeded, ordered just before that blind write. It stored no ID, so [a late copy wrote again](late-first-copy-erases-patch.md).
- **With ballots:** Plain writers pause while another writer [waits for its turn](../queue-under-ballots.md). The tests are `TestSteadyPlainWritesStarveNoOtherWrite` in internal/harness/simulation and `TestPlainWriterDoesNotStarveABurstOfPuts` in test/e2e.
