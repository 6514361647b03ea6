# Two searches were empty although they could not see everything

- **ID:** 0.6 user-16. **Status:** fixed. **Found by:** a model-run tester of the manual's procedures.
- **Symptom:** `MedicationRequest?code=` gave a `total` of 0 beside a prescription whose referenced Medication had that code. And a search for allergies gave a `total` of 0 although no source had ever exported that type.
- **Cause:** R4 defines `code` only for `medicationCodeableConcept`. A chart records which lists it has, but not which types its sources export.
- **Fix:** A search by `code` has no `total`, and has an `OperationOutcome`, if a prescription that meets its other parameters references its drug. Matching the Medication's code would contradict R4.
  An empty list of a type that none of the patient's sources has exported counts as incomplete; see [the rule](../exported-types.md), which has its cost and limits.
- **Test:** `TestSearchByCodeIsIncompleteBesideAReferencedDrug`, `TestTypeThatNoSourceHasExportedIsNoAnswer`, `TestUndoOfTheOnlyCompleteExportLeavesNoAnswer`, and `TestMissingImportedListIsNoEmptyResult` on real processes. `TestSourceOfAnEarlierReleaseProvesOnlyWhatItHasRecorded` covers an upgraded source.
- **Cost:** A second pass over the list for a search by `code`.
