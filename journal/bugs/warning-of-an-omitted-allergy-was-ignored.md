# A warning of an omitted allergy was ignored

- **ID:** s3client-14. **Promises:** I13. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** A complete export lacked an allergy, and had a warning with the code `invalid` or `not-found`. Import removed the allergy.
- **Cause:** Import had a list of the codes of failures.
- **Fix:** It accepts only the warnings `informational` and `not-supported`.
- **Test:** `TestPartialExportIsRefused` in internal/admin/fhirimport.
- **Cost:** A harmless warning with another code is refused too.
- **Failed attempts:** None.
