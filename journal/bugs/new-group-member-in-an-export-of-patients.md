# A new member of a Group has no allergies

- **ID:** s2import-2. **Status:** open.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** A complete export of a Group's Patients adds a member whose `meta.lastUpdated` is old. He has no allergies at once, and also after each incremental export of allergies. An incremental export of the Patients opens a gap.
- **Cause:** `mayPrecede` in `fhirimport/exported_types.go` takes `meta.lastUpdated` for the time of joining. Only an incremental export opens a gap for a new member, although a complete one covers only its own types.
- **Proposed rule:** A new member gets a gap for each of the source's types for which the export is not complete.
- **Test:** `TestKnownBugMemberWhoJoinsInACompleteExportOfPatientsHasEmptyLists`.
