# A survivor that arrived after the merge read as empty

- **ID:** s3chart-3. **Promise:** FH4, I20. **Status:** fixed. **Found by:** a model-run tester of import and the FHIR API.
- **Symptom:** North's duplicate had an allergy, and was replaced by a patient without a chart. South imported that patient, whose search had the total 0 until north's next command.
- **Cause:** A chart that had never had a patient got no marks, and no other writer knew of the link.
- **Fix:** Such a chart is [marked](../merged-patients.md) like any other. It gets no `Patient`, so its patient is unknown after the resolution.
- **Test:** `TestSurvivorThatAnotherSourceAddsLaterHasNoEmptyList`, `TestSurvivorThatAnotherSourceImportsLaterIsMarked`.
- **Cost:** A link to a patient that never arrives leaves 68 empty Bundles.
- **Rejected:** A note in the chart's shard, which a first binding turns into marks, would miss a `Patient` that a client stores.
