# The survivor of a merge without a literal link read as empty

- **ID:** s3client-4. **Status:** fixed. **Found by:** a model-run tester of the clients and the FHIR API.
- **Symptom:** A `Patient` named its duplicate by an identifier. Import reported the merge, and marked no list.
- **Cause:** A link without a chart was dropped.
- **Fix:** The rule for [merged patients](../merged-patients.md) marks the linking patient's own chart.
- **Test:** `TestMergeWithoutALiteralLinkMarksItsChart`.
