# The documents contradicted each other, and cited a test that no longer existed

- **ID:** KB43. **Promises:** D1 to D15. **Status:** partly fixed.
- **Found by:** a model that listed the documents' promises.
- **Symptom:** Fifteen pairs of statements disagreed, and docs/guarantees.md cited a renamed test.
- **Cause:** A change updated one page and not the summaries on others.
- **Fix:** D1 ended with generations. The statements of D3 to D9 and D11 to D15 now agree with the more exact page. D2 and D10 need their own changes: the stalling seeds, and the changelog's entry on deletions.
- **Test:** `TestManualCitesOnlyExistingTests` in the root package.
- **Cost:** None known.
- **Failed attempts:** None.
