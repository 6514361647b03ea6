# A queued patch gets an unknown outcome after 1,024 other requests

- **ID:** overtaken-patch. **Promises:** C7, P1. **Status:** open.
- **Found by:** the model-run author of [the fix for bursts](bursts-lose-their-batches.md). It has been shown only with scripted replies.
- **Symptom:** A patch without a request ID waits in the queue while over 1,024 requests overtake it. It ends with `ErrOutcomeUnknown` before its deadline, although no writer has applied it.
- **Cause:** Its announcement lets another writer apply it. Its entry would be anchored, and so leave no ID when it is evicted. Once the horizon passes its anchor, the table cannot show that it is undecided.
- **Fix:** None has been tried. The table could retain these IDs too, but they would count towards its limit of 140 requests a second. The call could also raise its anchor after a read that lacks its ID, but it cannot tell when that read is due. With a request ID, the patch is not affected in its first minute.
- **Test:** `TestQueuedPatchAppliesAfterAnEviction` in internal/protocol/proposer, an expected failure.
