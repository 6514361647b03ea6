# PATCH ignores `If-Unmodified-Since`, and writes

- **ID:** gateway-5, history-5. **Promises:** H4. **Status:** fixed.
- **Found by:** two model-run testers.
- **Symptom:** A PATCH with a date in the year 2000 got 204.
- **Cause:** The check listed PUT and DELETE as the writes.
- **Fix:** Every method other than GET and HEAD is a write.
- **Test:** `TestRefusedRequestsWriteNothing` in internal/gateway. Each reproduction and its control pass on real processes.
- **Cost:** None known.
- **Failed attempts:** None.
