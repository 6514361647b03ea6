# A contained Patient referenced another source's resource

- **ID:** s1fhir-8. **Status:** fixed. **Found by:** a model-run tester of the FHIR API and import.
- **Symptom:** The combined Patient had `contained` inside `contained`, and one source's `#1` resolved to another source's practitioner.
- **Cause:** `encodeContainedPatient` copied all members.
- **Fix:** The resources that such a Patient contains become its siblings under new IDs, and its `reference` members follow.
- **Left:** A `canonical` or `uri` of the form `#ID` is not renamed.
- **Test:** `TestCombinedPatientKeepsEachSourcesContainedResources`.
