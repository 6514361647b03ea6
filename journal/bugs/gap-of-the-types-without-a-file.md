# A gap of the types without a file is not noticed

- **ID:** s2import-7. **Status:** fixed.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** An incremental export without `_type` adds a patient, and warns that it has left out allergies. His search gets 409. After the next export, which has no warning, he has no allergies. The same follows the undo of the export that added a patient and his allergy, if a later run has stated his Patient.
- **Cause:** The check used the last period of the types without a file, although a gap preceded it.
- **Fix:** Only an unbroken chain from a complete export proves an empty list. See [the rule](../exported-types.md), which has the cost.
- **Test:** `TestGapOfATypeWithoutAFileLeavesNoAnswer` and `TestNoSequenceOfExportsGivesAFalseEmptyAnswer`.
