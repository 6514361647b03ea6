# An undo gave a returning prescription a later strength

- **ID:** s1fhir-2. **Promises:** I12. **Status:** fixed.
- **Found by:** a model-run tester of the FHIR API and import.
- **Symptom:** A run deleted a prescription or changed its drug, and a later run changed the first Medication from 1 mg to 10 mg. The undo of the earlier run exited with 0, and the list had 5 tablets of 10 mg.
- **Cause:** The [pin](../medication-versions.md) of a reverted entry skipped each Medication that the undone run had removed from the list.
- **Fix:** It compares those with the text in the undo log too.
- **Test:** `TestUndoGivesAReturningPrescriptionNoLaterMedication` in internal/admin/fhirimport.
- **Cost:** Such an undo reports a conflict, which marks the list.
