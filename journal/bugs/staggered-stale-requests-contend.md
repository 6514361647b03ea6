# Stale writes with request IDs that keep arriving preempt each other

- **ID:** gateway3-2. **Promises:** H3, F5. **Status:** fixed.
- **Found by:** a model-run tester of the gateway and JSON Patch.
- **Symptom:** A blind PUT replaced an ETag, and 200 PUTs with that ETag and request IDs arrived 10 ms apart, at a round trip of 20 ms. They took 9 to 12 s, and on 14 of 24 records up to 41 got 504 instead of 412.
- **Cause:** The marker of [the earlier fix](stale-requests-contend.md) exists only after one ballot has finished. Each arrival, and each call after its backoff, preempts the running ballot.
- **Fix:** A lookup that finds a promise above the chain waits for that ballot, and [learns its log](abandoned-promise-keeps-chain-open.md). It preempts only a promise that has not changed for ten round trips, within 250 ms to 2 s.
- **Test:** `TestStaggeredLookupsShareABallot` in internal/protocol/conditional; mutation `request-preempts-closing-ballot`. The reproduction and its control pass.
- **Cost:** The first lookup after an abandoned promise waits that long.
- **Failed attempts:** None.
