# A key with `//` gets a false 404 behind a path prefix

- **ID:** gateway-13. **Promises:** H2, H5. **Status:** partly fixed.
- **Found by:** a model-run tester of the gateway and the commands.
- **Symptom:** A key with a FHIR identifier system was absent through nginx with a path in `proxy_pass`.
- **Cause:** nginx decodes `%2F` and merges the slashes.
- **Fix:** The gateway refuses an unencoded `http:/` or `https:/` without its second slash, and the manual has a proxy configuration. No general fix exists: after normalization, a request for `a//b` equals a documented request for `a/b`.
- **Test:** `TestRefusedRequestsWriteNothing` in internal/gateway. `TestKeyThatAProxyNormalizedIsNotAbsent` is expected to fail. Each reproduction and its control pass on real processes.
- **Cost:** A key that really contains `https:/x` needs `%2F` for that slash.
- **Failed attempts:** None.
