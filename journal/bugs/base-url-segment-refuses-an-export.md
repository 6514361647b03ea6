# A segment of the base URL makes import refuse an export

- **ID:** s1fhir-11. **Status:** open. **Found by:** a model-run tester of the FHIR API and import.
- **Symptom:** A manifest whose request is `https://ehr.example/patient/r4/$export` or `/media/fhir/$export` is refused, although it is a whole server's export. Nothing is changed.
- **Cause:** `parseGroupID` ignores letter case, so it reads the last two segments as a resource's type and ID.
- **Fix:** None yet. `--base-url` would have to say where the base ends. Respecting letter case is unsafe: `patient/1/$export` would count as a whole server's export, and remove the other patients' entries.
- **Test:** `TestBaseURLMayHaveASegmentThatSpellsAResourceType`, an expected failure.
