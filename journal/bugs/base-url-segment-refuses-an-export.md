# A segment of the base URL made import refuse an export

- **ID:** s1fhir-11. **Status:** fixed. **Found by:** a model-run tester of the FHIR API and import.
- **Symptom:** A manifest whose request is `https://ehr.example/patient/r4/$export` or `/media/fhir/$export` was refused, although it is a whole server's export.
- **Cause:** The parser ignored letter case, so it read the last two segments as a resource's type and ID.
- **Fix:** `--base-url` says where the base ends. Without it, only FHIR's own spelling names a type, with two exceptions for servers that ignore letter case. `group/ID` is a Group, which is the stricter reading.
  `patient/ID` is refused if the export or the source's bindings have a patient with that ID.
- **Test:** `TestBaseURLMayHaveASegmentThatSpellsAResourceType`, `TestPathInLowerCaseThatNamesOneOfTheSourcesPatientsIsRefused`.
- **Cost:** A base URL that ends in `/group/r4` or `/Patient/r4` needs `--base-url`.
- **Rejected:** Respecting letter case alone: `patient/1/$export` would count as a whole server's export, and remove the other patients' entries.
