# The survivor of a patient merge had no allergies

- **ID:** s1client-merge. **Promise:** FH4. **Status:** fixed.
- **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** A source merges two patients with `Patient.link`, and leaves an allergy with the replaced one. While the `patient-merged` conflict was open, the survivor's search was empty, without a warning.
- **Cause:** The conflict belongs to the `Patient` list, and marked no other list.
- **Fix:** Import marks the lists that lack another linked chart's entries; see [the rule](../merged-patients.md), which also has the cost and a limit.
- **Test:** `TestSurvivorOfAnOpenPatientMergeHasNoEmptyList`, with a kill at every write, `TestEveryStatedLinkMarksBothChartsUntilItIsResolved` and `TestUndoOfAResolutionMarksEveryLinkedChart`.
