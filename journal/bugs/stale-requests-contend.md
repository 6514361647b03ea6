# Stale writes with request IDs preempt each other, and time out

- **ID:** gateway2-5. **Promises:** H3, F5. **Status:** fixed.
- **Found by:** a model-run tester of the gateway and JSON Patch.
- **Symptom:** After a blind write, up to 20 of 200 concurrent PUTs with the old ETag and a request ID got 504 after 10 s instead of 412, at a round trip of 20 ms. The lookup of request IDs introduced this.
- **Cause:** Each lookup ran its own ballot to close the earlier chain, even after another had closed it.
- **Fix:** A lookup reads the marker of a closed chain before its first ballot and after each backoff.
- **Test:** `TestClosedChainNeedsNoFurtherBallot` in internal/protocol/conditional; mutation `request-ignores-closed-chain`. The reproduction and its control pass, in one run each: 200 responses of 412 in 1.4 s.
- **Cost:** One more register read for each ballot of a lookup, and for each repeated ballot of a patch that closes a chain.
- **Failed attempts:** That fix missed [an abandoned promise](abandoned-promise-keeps-chain-open.md) and [staggered arrivals](staggered-stale-requests-contend.md).
