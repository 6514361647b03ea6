# A warning of an omitted allergy was ignored

- **ID:** s3client-14, s3chart-8. **Promises:** I13. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** A complete export lacked an allergy, and had a warning with the code `invalid` or `not-found`. Import removed the allergy.
- **Cause:** Import had a list of the codes of failures.
- **Fix:** It accepts only the warnings `informational` and `not-supported`, and the latter only if it names no exported type.
- **Test:** `TestPartialExportIsRefused` and `TestUnsupportedResourceOfAnExportedTypeIsNotRemoved` in internal/admin/fhirimport.
- **Cost:** A harmless warning with another code is refused too.
- **Failed attempts:** The first fix accepted a `not-supported` warning about a single resource (s3chart-8).
