# After an abandoned patch, concurrent stale writes with request IDs time out

- **ID:** gateway3-1. **Promises:** H3, F5. **Status:** fixed.
- **Found by:** a model-run tester of the gateway and JSON Patch.
- **Symptom:** Four blind PUTs replaced an ETag, and a caller disconnected during a PATCH. At a round trip of 20 ms, 182 to 192 of 200 concurrent PUTs with that ETag and request IDs then got 504 instead of 412, in every burst.
- **Cause:** The patch leaves a promise in a later slot of the same register pair. `closeChain` runs its ballot in that slot, and writes its marker only at the old chain's end. So every lookup needs its own ballot until a conditional write completes in that pair. [The earlier fix](stale-requests-contend.md) misses this case.
- **Fix:** A lookup learns a decided log without a marker: it reads A with a write-back, and then finds P no higher. Those are steps 3 and 4 of the ballot that stored A.
- **Test:** `TestChainStaysClosedAfterAnAbandonedPromise` and `TestCopiesTakeEffectOnceInRandomSchedules` in internal/protocol/conditional; mutations `request-learns-no-log`, `request-learns-preempted-log` and `request-learns-incomplete-log`. The reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None. A marker in the later slot would close a slot that is still undecided.
