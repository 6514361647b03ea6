# A revoked token read and wrote through requests whose headers it had sent earlier

- **ID:** gateway-6. **Promises:** H11. **Status:** fixed.
- **Found by:** a model-run tester of the gateway.
- **Symptom:** A caller sent the headers of a batch read and a PUT, and their bodies 20 s after its token was removed. Both succeeded.
- **Cause:** The token was checked once, before the body was read.
- **Fix:** `runAttempt`, through which every operation on the cluster passes, checks the token again. That covers each key of a batch, and a request that waited for memory.
- **Test:** `TestTokenRevokedBeforeTheBodyArrivesReadsAndWritesNothing` in internal/gateway. The reproduction and its control pass.
- **Cost:** One more SHA-256 of the token for each operation.
- **Failed attempts:** None.
