# A former member of a Group read as having no allergies

- **ID:** s3client-12. **Status:** narrowed. **Found by:** a model-run tester of the clients and the FHIR API.
- **Symptom:** A patient left a `Group`, whose next complete export had only allergies. Import removed the patient's, and kept its `Patient`.
- **Cause:** The proof of a type asked whether its export may precede the patient, but not whether the patient may have left.
- **Fix:** A list that import has emptied needs a complete export of the Patients that is as new; see [the rule](../lists-without-imported-entries.md), which also has the cost.
- **Open:** A list that never had an entry still reads as empty. An export without Patients is the same for a former member and for a member without allergies. Refusing both would fail every empty list of a source that exports a `Group`'s types separately. A narrower rule needs the time of the type's first export after each arrival, which the merged proofs do not keep.
- **Test:** `TestGroupExportWithoutPatientsProvesNoRemoval`. `TestFormerMemberWithoutAnImportedListHasNoEmptyAnswer` is expected to fail.
