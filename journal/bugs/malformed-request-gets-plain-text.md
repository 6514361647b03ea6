# Small deviations from the HTTP API

- **ID:** gateway-21. **Promises:** H1, H6, H8, P1. **Status:** fixed.
- **Found by:** a model-run tester of the gateway and the commands.
- **Symptom:** A bare `%` in a key gets a plain-text 400 without `Cache-Control`. A read of exactly 128 KiB waits for memory. The index `01` was accepted, and `OPTIONS *` needed no token.
- **Cause:** net/http answers a malformed request itself, and has no hook for that. Servers apply the limit for small values to the stored bytes, which include the envelope.
- **Fix:** The [index](patch-index-with-leading-zero.md) is refused, and `OPTIONS *` reaches the handler. The connection turns any response that the handler did not write into a problem. A read of a small value also fetches one whose stated size exceeds the limit by no more than an envelope.
- **Test:** `TestMalformedRequestGetsAProblem` in internal/gateway, and `TestSmallValueOnlyReadTransfersNoLargeValue` in internal/coordinator/engine.
- **Cost:** None known.
- **Failed attempts:** None.
