# An erased chart lost its mark, and read as having no allergies

- **ID:** s2ops-6, s2ops-8. **Status:** fixed, except that a chart's listing shows no gap between such a blind write and the next `erase repeat`.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** After a recovery with an old backup, or a blind write of release 0.6.0, a patient who was registered again had no allergies, while import skipped the chart.
- **Cause:** Only the list types of the `Patient` said that the chart is erased. A repetition did not set them, and that release removes them.
- **Fix:** The gateway asks the list of erasures before it takes an absent list for an empty one. Every repetition also sets the list types, which a chart's listing uses.
- **Test:** `TestAbsentListOfAnErasedChartIsNoAnswer`, `TestEveryRepetitionMarksAnErasedPatient`. `TestListingOfAnErasedChartIsIncomplete` is the expected failure of the listing.
- **Cost:** One more read for an empty answer, and for the creation of a list. Those are unavailable while the list of erasures is.
