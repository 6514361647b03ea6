# An erased chart lost its mark, and read as having no allergies

- **ID:** s2ops-6, s2ops-8. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** After a recovery with an old backup, or a blind write of release 0.6.0, a patient who was registered again had no allergies, while import skipped the chart.
- **Cause:** Only the list types of the `Patient` said that the chart is erased. A repetition did not set them, and that release removes them.
- **Fix:** The FHIR API and a chart's listing ask the list of erasures before they take an absent list for an empty one. Every repetition also sets the list types.
- **Test:** `TestAbsentListOfAnErasedChartIsNoAnswer`, `TestEveryRepetitionMarksAnErasedPatient`, `TestListingOfAnErasedChartIsIncomplete` and `TestListChartOfAnErasedChartHasGaps`.
- **Cost:** One more read for an empty answer, and for the creation of a list. Those are unavailable while the list of erasures is. A listing with a `Patient` has one more read too, and gaps if that fails.
