# With a request ID, a recent stale ETag gets 504 every time

- **ID:** gateway2-4. **Promises:** H3, F5. **Status:** fixed.
- **Found by:** a model-run tester of the gateway and JSON Patch.
- **Symptom:** After 130 edits, four blind writes and one patch, a PUT with a request ID and an ETag that was two conditional writes old got 504 instead of 412. The lookup of request IDs introduced this.
- **Cause:** A log of winners does not record where a chain begins. Once it had dropped any entry and reached a later chain, the lookup could not prove that it still had the request's slot.
- **Fix:** The entry of the ETag's own version, if the log still has it, proves that. For the ETag of a blind write, a boundary does: an entry before each chain's first, which names the previous chain's counter. Any 127 slots of one chain have at most one, so they still fit in the 255 entries, as patches require. Earlier releases carry it forward as a winner.
- **Test:** `TestRecentBaseOfAnEarlierChainIsKnown` and `TestRecentBlindBaseOfAnEarlierChainIsKnown` in internal/protocol/conditional; mutation `boundary-of-own-chain-counts`. The reproduction and its control pass.
- **Cost:** One entry for each chain. Release 0.3.0 writes no boundary, so after its writes the lookup can still get 504.
- **Failed attempts:** The first fix covered only the ETags of conditional writes.
