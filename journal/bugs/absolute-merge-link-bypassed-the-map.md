# An absolute merge link bypassed the patient map

- **ID:** s3client-10. **Status:** fixed. **Found by:** a model-run tester of the clients and the FHIR API.
- **Symptom:** The survivor read as empty, and the unrelated chart with the survivor's source ID was marked.
- **Cause:** The map rewrites references with the base URL of a resource's subject, which a `Patient` lacks.
- **Fix:** Import refuses such a link without `--base-url`, because it may name another server. The cost is that flag.
- **Test:** `TestAbsoluteMergeLinkNeedsABaseURLBesideAPatientMap`.
