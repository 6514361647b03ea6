# A key with `//` gets a false 404 behind a path prefix

- **ID:** gateway-13. **Promises:** H2, H5. **Status:** partly fixed.
- **Found by:** a model-run tester of the gateway and the commands.
- **Symptom:** A key with a FHIR identifier system was absent through nginx with a path in `proxy_pass`.
- **Cause:** nginx decodes `%2F` and merges the slashes.
- **Fix:** A request may repeat its key in `Maskstore-Key`, and gets 400 if the path has another. The examples send it. Without it, the gateway refuses an unencoded `http:/` or `https:/` that lacks its second slash.
  For other keys no fix exists without the header: after normalization, a request for `a/../b` has the same bytes as one for `b`, which must be served.
- **Test:** `TestKeyHeaderRevealsANormalizedPath` and `TestRefusedRequestsWriteNothing` in internal/gateway. `TestKeyThatAProxyNormalizedIsNotAbsent`, without the header, is expected to fail. The reproduction and its control pass.
- **Cost:** A key that really contains `https:/x` needs `%2F` for that slash.
- **Failed attempts:** Refusing every unencoded slash would break the manual's own `Patient/1042/AllergyIntolerance`, and still miss `a/../b`.
