# An undo returns a patient without the allergies

- **ID:** s3chart-9. **Status:** open. **Found by:** a model-run tester of import and the FHIR API.
- **Symptom:** A complete export of Patients omitted a patient, and so did the following one of allergies. After the undo of the first, the search returned total 0.
- **Cause:** An undo keeps the old `Arrival`, so an export from the patient's absence proves the list.
- **Rule that would fix it:** No complete export from the time of a patient's absence covers that patient.
- **Test:** `TestUndoReturnsNoPatientWithoutItsOmittedAllergies`, which is expected to fail.
