# The ID of one allergy returned another

- **ID:** 0.6 fhir-17. **Promise:** FH9. **Status:** fixed.
- **Found by:** a model-run tester of the FHIR API.
- **Symptom:** Three entries had one `id` and no `fullUrl`. After the first was removed, the second's ID returned the third.
- **Cause:** The IDs of such entries depended on their indexes.
- **Fix:** They depend on the contents. An update stores the ID in the entry's own `id`, so that it survives. A number still tells equal resources apart.
- **Rejected:** Refusing the list would hide every allergy in it. Giving the updated entry a `fullUrl` would change the base of its references.
- **Test:** `TestIDOfADuplicateNeverPassesToAnotherResource` in internal/fhirapi. `TestServedIDsNeverChange` covers the other IDs.
- **Cost:** The IDs of such entries change with the upgrade, and when a client of the records edits them.
