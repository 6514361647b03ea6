# An edited dose follows a Medication that was deleted and returns

- **ID:** s1fhir-3. **Promises:** FH16. **Status:** fixed.
- **Found by:** a model-run tester of the FHIR API and import.
- **Symptom:** A client changes a dose to 4 tablets of 1 mg. The source deletes the Medication, and later exports it with 5 mg. That import exits with 0, and the list has 4 tablets of 5 mg.
- **Cause:** A [pin](../medication-versions.md) needed a merge that replaced the Medication's entry. A removal and an addition were no replacement.
- **Fix:** The removal pins the entry. If a client or an earlier release has removed the Medication, its return with other content pins the entry to an unknown drug.
- **Test:** `TestEditedDoseDoesNotFollowAReturningMedication`, `TestEditedDoseDoesNotFollowAMedicationThatWasRemovedWithoutAPin` and `TestEachDoseIsServedWithAMedicationThatItsAuthorSaw` in internal/admin/fhirimport.
- **Cost:** The deletion of an edited prescription's Medication marks the list until the conflict is resolved.
- **Failed attempt:** An earlier pin at the removal was dropped, because an undo did not put the Medication of a kept prescription back into the list. That prescription has its copy, so it loses nothing.
