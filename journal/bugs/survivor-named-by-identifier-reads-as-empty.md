# A survivor that a link named by identifier read as empty

- **ID:** s3chart-14. **Promise:** FH4, I20. **Status:** fixed. **Found by:** a model-run tester of import and the FHIR API.
- **Symptom:** A duplicate with an allergy had a `replaced-by` link with only the survivor's `identifier`. The survivor's search had the total 0.
- **Cause:** Only a literal reference leads to a chart.
- **Fix:** Import refuses a `replaced-by` link without a literal reference to a `Patient`, as it refuses such a subject.
- **Test:** `TestSurvivorThatALinkNamesByIdentifierHasNoEmptyList`, `TestSurvivorWithoutALiteralReferenceIsRefused`.
- **Cost:** Such a source imports nothing until its links have references.
- **Rejected:** Resolving the identifier needs an index of all patients' identifiers, because an increment need not have the survivor.
- **Limit:** A link that an earlier release has imported marks only the duplicate's chart.
