# A patient from outside the regular exports has empty lists

- **ID:** s2import-9. **Status:** open.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** A manifest with `_type=Patient` and no `_since` adds one patient with `--allow-gap`. He has no allergies, although no export of them has covered him.
- **Cause:** That run adds no period, so `mayPrecede` in `fhirimport/exported_types.go` sees no later export of Patients.
- **Proposed rule:** Compare the patient's age with the type's export unless the same run has covered the type.
- **Test:** `TestKnownBugPatientFromOutsideTheRegularExportsHasEmptyLists`.
