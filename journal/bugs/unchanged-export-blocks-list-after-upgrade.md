# An unchanged export made a list unreadable after the upgrade

- **ID:** s1fhir-5. **Promises:** I8, FH16. **Status:** fixed.
- **Found by:** a model-run tester of the FHIR API and import.
- **Symptom:** Release 0.6.0 imported a prescription of `Medication/1/_history/1`, and a clinician stopped it. The next import of the same resources reported `both-changed`, and searches got 409.
- **Cause:** The fix of s1client-10 keeps the version in the reference, so the digest differed from the stored base.
- **Fix:** A resource that equals its base without the version of its `medicationReference` counts as unchanged, unless the list's Medication states another version.
- **Test:** `TestAddedVersionOfAReferenceIsNoChangeOfTheSource` in internal/admin/fhirimport.
- **Cost:** The edited entry keeps its reference without a version. The rule does not cover an absolute, versioned `itemReference` or `instance`, which still conflicts once if its resource was edited.
