# A survivor that arrives after its merge reads as empty

- **ID:** s3chart-3. **Status:** open. **Found by:** a model-run tester of import and the FHIR API.
- **Symptom:** North replaced a patient with an allergy by one without a chart. South imported that survivor, whose search returned total 0 while the conflict was open.
- **Cause:** `markSplitChart` skips a chart that has never had a patient, and only the merging source's commands visit the link.
- **Rule that would fix it:** The link leaves a record in the absent chart, which takes effect with its first patient.
- **Test:** `TestSurvivorThatAnotherSourceAddsLaterHasNoEmptyList`, which is expected to fail.
