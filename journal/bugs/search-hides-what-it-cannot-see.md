# Two searches were empty although they could not see everything

- **ID:** 0.6 user-16. **Status:** partly fixed. **Found by:** a model-run tester of the manual's procedures.
- **Symptom:** `MedicationRequest?code=` gave a `total` of 0 beside a prescription whose referenced Medication had that code. And a search for allergies gave a `total` of 0 although no source had ever exported that type.
- **Cause:** R4 defines `code` only for `medicationCodeableConcept`. A chart records which lists it has, but not which types its sources export.
- **Fix:** A search by `code` has no `total`, and has an `OperationOutcome`, if a prescription that meets its other parameters references its drug. Matching the Medication's code would contradict R4.
- **Left:** The search for a type that no source exports. Each `Patient` would have to record its sources' types, and a cluster whose clients keep that type themselves would need a way to say so.
- **Test:** `TestSearchByCodeIsIncompleteBesideAReferencedDrug`. `TestKnownBugTypeThatNoSourceExportsReadsAsEmpty` shows the rest.
- **Cost:** A second pass over the list for a search by `code`.
