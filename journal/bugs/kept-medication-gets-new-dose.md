# A kept Medication gets the source's new dose

- **ID:** s1fhir-4. **Promises:** I11. **Status:** fixed.
- **Found by:** a model-run tester of the FHIR API and import.
- **Symptom:** A client edits a list's Medication of 5 mg. The source changes 1 tablet of 5 mg to 5 tablets of 1 mg. The only conflict names the Medication, and after `--keep-stored` the list has 5 tablets of 5 mg.
- **Cause:** A [pin](../medication-versions.md) covered a prescription that stays while its Medication changes, and not the converse.
- **Fix:** An entry that the source writes while the list has another Medication than the source gets a copy of the source's, and a conflict. Every combination of resolutions gives 5 tablets of 1 mg.
- **Test:** `TestNewDoseGetsNoMedicationThatAClientHasEdited` and `TestEachDoseIsServedWithAMedicationThatItsAuthorSaw` in internal/admin/fhirimport.
- **Cost:** While a list has a client's edit of a Medication, each change of a prescription that references it is a conflict.
