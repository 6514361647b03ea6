# A merge made a missing list read as empty

- **ID:** s3chart-12. **Promise:** FH4. **Status:** fixed. **Found by:** a model-run tester of import and the FHIR API.
- **Symptom:** A restored backup lacked a list, whose search got 409. After another source's merge into that chart and its resolution, the total was 0.
- **Cause:** The mark of a list without a record is an empty Bundle, which outlasts the mark.
- **Fix:** If the chart's `Patient` names the list, that write also sets [`HasMissingEntries`](../lists-without-imported-entries.md). This holds for the marks of gaps too.
- **Test:** `TestMergeDoesNotMakeAMissingListEmpty`.
- **Cost:** The first mark of each absent list reads the `Patient`. The time was not measured.
