# An import changed the drug of a prescription that a clinician had created

- **ID:** fhir-1. **Status:** fixed. **Found by:** a model-run tester.
- **Symptom:** A prescription was created through the FHIR API with a `medicationReference` to a source's "warfarin 1 mg". The source then exported that Medication as "warfarin 5 mg", or an undo returned it to that.
  The prescription named the new strength, with the same `versionId` and no conflict.
- **Cause:** The API stored a reference to an entry that belongs to a source.
- **Fix:** A create or update refuses every new reference to a Medication of the list. That replaces the special case for another source's Medication.
- **Rejected:** Copying the Medication into `contained` would return a resource other than the one that was sent. A conflict for each change of a referenced Medication would also hold back the source's corrections from its own prescriptions.
- **Left:** The record interfaces do not interpret values, so a program can still store such a reference. It then follows the source's Medication, as FHIR defines a reference without a version. The manual says so.
- **Test:** `TestNewReferenceToAMedicationIsRefused`. It takes over the cases of `TestWrittenReferencesAreServedAsSent` that had expected the reference to be accepted.
