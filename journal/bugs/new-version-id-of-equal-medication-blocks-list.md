# A new versionId of an equal Medication made a list unreadable

- **ID:** s1fhir-6. **Promises:** I4, I8. **Status:** fixed.
- **Found by:** a model-run tester of the FHIR API and import.
- **Symptom:** A prescription referenced `Medication/1/_history/1`. An export had that Medication with equal content and `meta.versionId` 2. Import reported `incomplete-resource`, and searches got 409.
- **Cause:** The check of s1client-10 compared only version IDs.
- **Fix:** The merge that replaces the referenced version with an equal one [accepts the conflict](../medication-versions.md) until the content changes.
- **Test:** `TestVersionedReferenceStaysValidWhileTheContentIsEqual` in internal/admin/fhirimport.
- **Cost:** One accepted conflict in the ledger for each such entry. No format changes.
