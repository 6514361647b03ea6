# Import overwrote an update from 5 to 5.0

- **ID:** s3client-13. **Status:** fixed. **Found by:** a model-run tester of the clients and the FHIR API.
- **Symptom:** The FHIR API stored `5.0`, and the source's next change put `5` back without a conflict.
- **Cause:** Import takes that notation for a library's reformatting, unless the record has `HasNotationEdit`, which only a patch set.
- **Fix:** Such an update sets it too. Any later reformatting of that list then counts as an edit.
- **Test:** `TestImportKeepsADecimalThatAnUpdateHasAdded`.
