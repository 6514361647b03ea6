# A survivor that a link names by identifier reads as empty

- **ID:** s3chart-14. **Status:** open. **Found by:** a model-run tester of import and the FHIR API.
- **Symptom:** A duplicate with an allergy had a `replaced-by` link with only the identifier of a patient of the same export. That survivor's search returned total 0 while the conflict was open.
- **Cause:** `visitMergedCharts` resolves only literal references, so it marks only [the chart that has the link](merge-without-a-literal-link.md).
- **Rule that would fix it:** Import resolves the identifier among the source's patients, or refuses a `replaced-by` link that it cannot resolve.
- **Test:** `TestSurvivorThatALinkNamesByIdentifierHasNoEmptyList`, which is expected to fail.
