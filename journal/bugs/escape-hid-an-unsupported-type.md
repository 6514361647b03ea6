# An escape hid the type that a warning names

- **ID:** s3client-17. **Status:** fixed. **Found by:** a model-run tester of the clients and the FHIR API.
- **Symptom:** A `not-supported` issue named a type after a line break. The next increment was accepted, and a stopped order stayed active.
- **Cause:** Import split the undecoded text into words, so the word was `nMedicationRequest`.
- **Fix:** Any occurrence of the name counts, also after `%2C`. An issue about `ClaimResponse` therefore mentions `Claim` too.
- **Test:** `TestEscapeHidesNoTypeOfAWarning`.
