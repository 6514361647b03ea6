# A client's entry with its own `fullUrl` became a side of an `unknown-history` conflict

- **ID:** import-model-2. **Promises:** I8, I11. **Status:** fixed.
- **Found by:** seed 760038165 of `TestOperatorGetsOnlyExpectedConflictsAndCorrectCharts`.
- **Symptom:** The conflict's digests changed, so its `--take-source` line had no effect.
- **Cause:** Such an entry was ignored for a resource without a base, but not for one with an unknown base.
- **Fix:** It is ignored for both, unless the source removes the resource.
- **Test:** `TestEntryWithAnotherFullURLIsNoSideOfAnUnknownHistory` in internal/admin/fhirimport.
- **Cost:** None known.
- **Failed attempts:** None.
