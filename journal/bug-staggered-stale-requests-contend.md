# Stale writes with request IDs that keep arriving preempt each other

- **ID:** gateway3-2. **Promises:** H3, F5. **Status:** open.
- **Found by:** a model-run tester of the gateway and JSON Patch.
- **Symptom:** A blind PUT replaced an ETag, and 200 PUTs with that ETag and request IDs arrived 10 ms apart, at a round trip of 20 ms. They took 9 to 12 s, and on 14 of 24 records up to 41 got 504 instead of 412.
- **Cause:** The marker of [the earlier fix](bug-stale-requests-contend.md) exists only after one ballot has finished. Each arrival, and each call after its backoff, preempts the running ballot.
- **Fix:** None yet. `closeChain` could wait while rounds advance, as `waitForCompetitors` does. Announced patches use it too, so that needs simulation.
- **Test:** `TestStaggeredLookupsShareABallot` in internal/protocol/conditional, an expected failure.
- **Cost:** None.
- **Failed attempts:** No fix has been tried.
