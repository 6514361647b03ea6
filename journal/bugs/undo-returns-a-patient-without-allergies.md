# An undo returned a patient without the allergies

- **ID:** s3chart-9. **Promise:** FH4, FH6. **Status:** fixed. **Found by:** a model-run tester of import and the FHIR API.
- **Symptom:** A complete export of Patients omitted a patient, and so did the following one of allergies. After the undo of the first, the search had the total 0.
- **Cause:** The undo kept the old [arrival](../exported-types.md), so an export from the patient's absence proved the list.
- **Fix:** If a later run remains that proves another type than `Patient`, the undo gives each `Patient` that it returns an irregular arrival after all exports. Only a newer complete export reaches that.
- **Test:** `TestUndoReturnsNoPatientWithoutItsOmittedAllergies`, `TestPatientThatAnUndoReturnsNeedsAnExportFromAfterItsAbsence`.
- **Cost:** Such a patient's searches without a match fail for each type until its next complete export, also if the later run is undone too. An unfinished run no longer proves anything for a patient with an irregular arrival.
