# A patient who returned after an omission had no allergies

- **ID:** s3client-21. **Status:** fixed. **Found by:** a model-run tester of the clients and the FHIR API.
- **Symptom:** A complete `Patient/$export` omitted a patient, and a later increment had only its `Patient`.
- **Cause:** Only a `Group`'s returning members got gaps.
- **Fix:** A patient who returns after an omission gets them with any request. The cost is an `out-of-date` conflict until a complete export.
- **Test:** `TestPatientWhoReturnsAfterAnOmissionHasAGap`.
