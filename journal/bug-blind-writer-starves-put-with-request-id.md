# One blind writer starves a PUT with a request ID

- **ID:** gateway5-2. **Promises:** F5, C7. **Status:** fixed.
- **Found by:** a model-run tester of the gateway's fixes.
- **Symptom:** Beside five plain PUTs a second, five of six PUTs with an ID got 503.
- **Cause:** Such a PUT [runs as a conditional write](bug-repeated-blind-write-erases-patch.md), and started again after each blind write.
- **Fix:** A call that finds a later chain than at its first read succeeds: it took effect just before that blind write.
- **Test:** `TestBlindWriterDoesNotStarveARequest` in internal/protocol/conditional. The reproduction and its control pass.
- **Cost:** As for [a write that shares another](bug-puts-with-request-ids-collapse.md).
- **Failed attempts:** None.
