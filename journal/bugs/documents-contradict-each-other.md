# The documents contradicted each other, and cited a test that no longer existed

- **ID:** KB43, and 0.6 listed-28, whose statements [are corrected](../contradictions-0.6.md). **Promises:** D1 to D15. **Status:** partly fixed.
- **Found by:** a model that listed the documents' promises.
- **Symptom:** Fifteen pairs of statements disagreed, and docs/guarantees.md cited a renamed test.
- **Cause:** A change updated one page and not the summaries on others.
- **Fix:** D1 ended with generations. In D3 the stronger statement stands, and the other one is the open bug KB7. D4 to D15 now agree with the more exact page. Of those only D9 concerns safety, and no store can mask a breached client that has the secrets. D2 remains while a seed stalls.
- **Test:** `TestManualCitesOnlyExistingTests` in the root package.
- **Cost:** None known.
- **Failed attempts:** None.
