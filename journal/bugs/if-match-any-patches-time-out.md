# Concurrent patches with `If-Match: *` time out

- **ID:** gateway-11. **Promises:** P1, F5. **Status:** fixed.
- **Found by:** a model-run tester of the gateway and the commands.
- **Symptom:** Of 200 concurrent patches at a round trip of 20 ms, about 45 succeeded.
- **Cause:** Any condition selected `PatchIf`, which is never batched.
- **Fix:** That condition uses `Patch`, and an absent record gets 412.
- **Test:** `TestPatchThatRequiresOnlyExistenceIsBatched` in internal/gateway. Each reproduction and its control pass on real processes.
- **Cost:** None known.
- **Failed attempts:** None.
