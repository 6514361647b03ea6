# A kept Medication gets the source's new dose

- **ID:** s1fhir-4. **Promises:** I11. **Status:** open.
- **Found by:** a model-run tester of the FHIR API and import.
- **Symptom:** A client edits a list's Medication of 5 mg. The source changes 1 tablet of 5 mg to 5 tablets of 1 mg. The only conflict names the Medication, and after `--keep-stored` the list has 5 tablets of 5 mg.
- **Cause:** A [pin](../medication-versions.md) covers a prescription that stays while its Medication changes, and not the converse.
- **Fix:** None. A prescription that is written while the list withholds its Medication's change needs a copy of the source's Medication, or a conflict.
- **Test:** `TestKnownBugKeptMedicationGetsANewDose` in internal/admin/fhirimport.
- **Cost:** None.
