# With a request ID, a recent stale ETag gets 504 every time

- **ID:** gateway2-4. **Promises:** H3, F5. **Status:** partly fixed.
- **Found by:** a model-run tester of the gateway and JSON Patch.
- **Symptom:** After 130 edits, four blind writes and one patch, a PUT with a request ID and an ETag that was two conditional writes old got 504 instead of 412. The lookup of request IDs introduced this.
- **Cause:** A log of winners does not record where a chain begins. Once it had dropped any entry and reached a later chain, the lookup could not prove that it still had the request's slot.
- **Fix:** The entry of the ETag's own version, if the log still has it, proves that. An ETag of a blind write has no entry, so it still gets 504 in this case, which is safe.
- **Test:** `TestRecentBaseOfAnEarlierChainIsKnown` in internal/protocol/conditional. `TestRecentBlindBaseOfAnEarlierChainIsKnown` is expected to fail. The reproduction and its control pass, in one run each.
- **Cost:** None known.
- **Failed attempts:** None. The rest needs an entry for each change of chain, which breaks the bound of two entries for a slot on which patches rely. That was not attempted.
