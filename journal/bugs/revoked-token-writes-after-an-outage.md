# A revoked token wrote after a short outage

- **ID:** 0.6 fhir-21. **Promises:** TK1, TK5. **Status:** fixed.
- **Found by:** a model-run tester of the gateway.
- **Symptom:** A create waited for three paused servers. It was stored 5 s after its token's revocation. A waiting read would have returned its value in the same way.
- **Cause:** The gateway checked the token only before it called the store.
- **Fix:** The guard that runs before a value is sent checks it too, and so does the end of every call that has written nothing. A value that was sent before the revocation can still take effect.
- **Test:** `TestTokenRevokedDuringAnOutageReadsAndWritesNothing` in internal/gateway.
- **Cost:** One more hash of the token in each operation.
