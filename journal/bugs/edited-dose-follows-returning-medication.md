# An edited dose follows a Medication that was deleted and returns

- **ID:** s1fhir-3. **Promises:** FH16. **Status:** open.
- **Found by:** a model-run tester of the FHIR API and import.
- **Symptom:** A client changes a dose to 4 tablets of 1 mg. The source deletes the Medication, and later exports it with 5 mg. That import exits with 0, and the list has 4 tablets of 5 mg.
- **Cause:** A [pin](../medication-versions.md) needs a merge that replaces the Medication's entry. A removal and an addition are no replacement.
- **Fix:** None. The pin must happen at the removal, because the list lacks the earlier text afterwards.
- **Test:** `TestKnownBugEditedDoseFollowsAReturningMedication` in internal/admin/fhirimport.
- **Cost:** None.
- **Failed attempt:** A pin at the removal made an undo lose the Medication of a kept prescription.
