# A missing list reads as no allergies

- **ID:** 0.6 fhir-12, 0.6 fhir-13, 0.6 fhir-14, 0.6 restore-7, 0.6 restore-16, 0.6 restore-18, 0.6 user-5 and 0.6 user-8. **Promises:** that an empty Bundle means a known patient without matches. **Status:** fixed.
- **Found by:** model-run testers of the FHIR API, of restore and of a user's tasks.
- **Symptom:** A search for an allergic patient's allergies returned an empty Bundle: after the restore of a selection, of an incomplete backup or of one that overlapped an import, during a revert, beside a redacted `Patient`, and after an erased patient was registered again.
- **Cause:** The gateway could not tell a lost list from one that never had a resource, and it took a mark for a `Patient`.
- **Fix:** Only an entry proves a patient, and [the Patient names its lists](../list-types.md).
- **Test:** `TestMissingImportedListIsNoEmptyResult` in test/e2e, and list_types_test.go in internal/admin/fhirimport. `TestNoInterleavingMixesTwoPersons` checks the names after every write.
- **Cost:** Up to 32 bytes for each `Patient`, one read for each chart of an incremental import, and 409 for a deleted imported list.
- **Failed attempts:** An order of the writes in each command, which a backup cannot keep.
