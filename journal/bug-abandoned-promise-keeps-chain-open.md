# After an abandoned patch, concurrent stale writes with request IDs time out

- **ID:** gateway3-1. **Promises:** H3, F5. **Status:** open.
- **Found by:** a model-run tester of the gateway and JSON Patch.
- **Symptom:** Four blind PUTs replaced an ETag, and a caller disconnected during a PATCH. At a round trip of 20 ms, 182 to 192 of 200 concurrent PUTs with that ETag and request IDs then got 504 instead of 412, in every burst.
- **Cause:** The patch leaves a promise in a later slot of the same register pair. `closeChain` runs its ballot in that slot, and writes its marker only at the old chain's end. So every lookup needs its own ballot until a conditional write completes in that pair. [The earlier fix](bug-stale-requests-contend.md) misses this case.
- **Fix:** None yet. A marker in the later slot would close a slot that is still undecided, so a fix changes the protocol and needs simulation.
- **Test:** `TestChainStaysClosedAfterAnAbandonedPromise` in internal/protocol/conditional, an expected failure.
- **Cost:** None.
- **Failed attempts:** No fix has been tried.
