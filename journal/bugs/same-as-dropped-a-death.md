# `same_as` dropped a merge link and a report of death

- **ID:** s3client-18. **Status:** fixed. **Found by:** a model-run tester of the clients and the FHIR API.
- **Symptom:** The `Patient` of a row with `same_as` was deceased and replaced a third patient. The chart showed neither.
- **Cause:** No list takes that `Patient`.
- **Fix:** The rule for [merged patients](../merged-patients.md) reads its links. While it reports a death, the chart has it too, and the FHIR API combines both. If its name differs, a further source then needs a confirmation for that chart.
- **Test:** `TestChartHasTheDeathThatADuplicateReports`.
