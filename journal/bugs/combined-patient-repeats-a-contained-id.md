# The combined Patient had one contained ID twice

- **ID:** s2client-13. **Promises:** FH9. **Status:** fixed.
- **Found by:** a model-run tester of the FHIR API and import.
- **Symptom:** A source exported the `Patient` that it had read from the gateway. The link to the other source's `Patient` then resolved to an outdated copy.
- **Cause:** The IDs of the contained Patients were numbered from 1, whatever the served one contained.
- **Fix:** The API takes the first number that is free. It costs nothing.
- **Test:** `TestCombinedPatientHasNoContainedIDTwice`.
