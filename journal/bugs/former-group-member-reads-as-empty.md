# A former member of a Group read as having no allergies

- **ID:** s3client-12. **Status:** fixed. **Found by:** a model-run tester of the clients and the FHIR API.
- **Symptom:** A patient left a `Group`, whose next complete export had only allergies. Import removed the patient's, and kept its `Patient`.
- **Cause:** The proof of a type asked whether its export may precede the patient, but not whether the patient may have left.
- **Fix:** A list that import has emptied needs a complete export of the Patients that is as new; see [the rule](../lists-without-imported-entries.md), which also has the cost.
  A list that never had an entry needs [proof that the patient was a member](../group-membership.md) in one export of its type.
- **Failed attempt:** The first fix left out the lists that never had an entry, because its condition would have failed every empty list of a source that exports a `Group`'s Patients first.
- **Test:** `TestGroupExportWithoutPatientsProvesNoRemoval`, `TestFormerMemberWithoutAnImportedListHasNoEmptyAnswer` and the others of its file.
