# A reference to a blocked patient names a stranger

- **ID:** s3client-20. **Status:** open. **Found by:** a model-run tester of the clients and the FHIR API.
- **Symptom:** Import blocks a row of the patient map, but another patient's `asserter` names that row's chart.
- **Cause:** References are rewritten while the export is read, and the bindings are decided from the result.
- **Attempts:** None was built. A rewrite after the decision changes digests that the plan has sorted and that identify the export. A later confirmation would also have to change resources in other charts, which only an export can supply. Refusing the export would break the promise that the rest is imported.
- **Test:** `TestReferenceToABlockedPatientNamesNoChart`, which is expected to fail.
