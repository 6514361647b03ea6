# A gap of the types without a file is not noticed

- **ID:** s2import-7. **Status:** open.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** An incremental export without `_type` adds a patient, and warns that it has left out allergies. His search gets 409. After the next export, which has no warning, he has no allergies. The same follows the undo of the export that added a patient and his allergy, if a later run has stated his Patient.
- **Cause:** `checkCoverage` in `fhirimport/coverage.go` does not check `otherTypes`, and `hasExportedType` uses that coverage's last period although a gap precedes it.
- **Proposed rule:** Only a period that begins at zero vouches for an empty list.
- **Test:** `TestKnownBugGapOfATypeWithoutAFileIsNotNoticed`.
