# `If-None-Match` beside `If-Match` disables the request ID

- **ID:** gateway2-6. **Promises:** H6. **Status:** fixed.
- **Found by:** a model-run tester of the gateway and JSON Patch.
- **Symptom:** A repeated creation with the ETag of a 404 in `If-Match`, `If-None-Match: *` and a request ID got 412, although its first copy had taken effect.
- **Cause:** The gateway used the ID only if `If-Match` was the only condition.
- **Fix:** It uses the ID with any `If-None-Match`, which is part of the request's identity.
- **Test:** `TestRequestIDAppliesBesideIfNoneMatch` in test/e2e. The reproduction and its control pass, in one run each.
- **Cost:** None known.
- **Failed attempts:** None.
