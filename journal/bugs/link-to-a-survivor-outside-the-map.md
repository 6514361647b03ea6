# A link to a survivor outside the map marks nothing

- **ID:** s2import-14. **Status:** fixed.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** An incremental export has only the duplicate, and its map only that row. The conflict opens, but the bound survivor has no allergies.
- **Cause:** The link became an `unmapped` reference, which names no chart.
- **Fix:** Such a link leads to the chart of that patient's binding. See [the rule](../merged-patients.md), which has the cost.
- **Test:** `TestLinkToASurvivorOutsideTheMapMarksItsBoundChart` and `TestEveryStatedLinkMarksBothChartsUntilItIsResolved`.
