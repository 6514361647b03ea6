# Edits of another resource changed a version

- **ID:** s3client-8. **Promises:** FH13. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** An import had returned a resource's earlier content. After 256 updates of another entry, its own update got 412.
- **Cause:** Its version derived from a replaced one, which the list had evicted.
- **Fix:** The list evicts the oldest version from which no present one derives.
- **Test:** `TestEditsOfAnotherResourceChangeNoVersion` in internal/fhirapi.
- **Cost:** From its 257th update on, an update computes the version of each entry of its list. That time was not measured.
- **Failed attempts:** None.
