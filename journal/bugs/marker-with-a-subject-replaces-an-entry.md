# A deletion marker that keeps its subject replaces an entry

- **ID:** 0.6 listed-1. **Promises:** that only a complete resource replaces an entry. **Status:** fixed.
- **Found by:** a model-run tester of import, once.
- **Symptom:** A server's marker for a deleted allergy had a `meta` and the patient's reference. It replaced the allergy, which lost its substance.
- **Cause:** The reference counted as content.
- **Fix:** In a resource with a `meta`, the subject is no content.
- **Test:** `TestMarkerThatKeepsItsPatientReplacesNoEntry` in internal/admin/fhirimport.
- **Cost:** A real resource with only a `meta` and a subject is an `incomplete-resource` conflict.
- **Failed attempts:** The same rule without regard to `meta` turned the smallest valid resources, which handwritten exports have, into conflicts.
