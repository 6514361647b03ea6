# A key with `//` gets a false 404 behind a path prefix

- **ID:** gateway-13. **Promises:** H2, H5. **Status:** partly fixed.
- **Found by:** a model-run tester of the gateway and the commands.
- **Symptom:** A key with a FHIR identifier system was absent through nginx with a path in `proxy_pass`.
- **Cause:** nginx decodes `%2F` and merges the slashes.
- **Fix:** A request may repeat its key in `Maskstore-Key`, and gets 400 if the path has another. The examples send it. Without it, the gateway refuses an unencoded `http:/` or `https:/` that lacks its second slash.
  It also refuses a request that shows a proxy, and whose key has a slash although its path has no `%2F`. A normalizing proxy decodes every `%2F`, so it now fails at the first key with a slash, and its operator notices.
- **Left:** Without the header, `a/../b` arrives with the same bytes as `b`, and a proxy that uses HTTP/1.1 and adds no header looks like a direct caller.
- **Test:** `TestKeyHeaderRevealsANormalizedPath`, `TestProxiedRequestNeedsEvidenceThatItsKeyIsUnchanged` and `TestRefusedRequestsWriteNothing` in internal/gateway. `TestKeyThatAProxyNormalizedIsNotAbsent`, without the header or a sign of a proxy, is expected to fail. The reproduction and its control pass.
- **Cost:** A key that really contains `https:/x` needs `%2F` for that slash. Behind any evident proxy, a program must encode its slashes, as the manual has always asked, or send the header. No stored key changes.
- **Failed attempts:** Refusing every unencoded slash would also break direct callers, and still miss `a/../b`.
  Requiring the header would break every program that follows the manual. Refusing to create keys with `//` would forbid FHIR identifiers as keys, also in Go,
  and would not stop a write of `a//b` from replacing `a/b`, because the gateway sees only the latter.
