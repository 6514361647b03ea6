# A link to a survivor outside the map marks nothing

- **ID:** s2import-14. **Status:** open.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** An incremental export has only the duplicate, and its map only that row. The conflict opens, but the bound survivor has no allergies.
- **Cause:** The link becomes an `unmapped` reference, for which `ListMergedCharts` in `fhirimport/merge` finds no chart.
- **Proposed rule:** Resolve such a link through the source's binding of that patient, or refuse the map.
- **Test:** `TestKnownBugLinkToASurvivorOutsideTheMapMarksNothing`.
