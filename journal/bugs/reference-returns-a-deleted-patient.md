# A reference returns a deleted patient

- **ID:** s4gap-10. **Promise:** I4. **Status:** open. **Found by:** a model-run tester of the fixes for joining patients.
- **Symptom:** A complete export had once omitted one removed allergy. The source later deleted the patient, and a Provenance referred to it. It got an `out-of-date` conflict, and the next regular import exited with 6 too.
- **Cause:** `chartsWithOmissions` ends the exemption of a reference, even for an omission by an export that had the `Patient`.
- **Rule that would fix it:** Only an omission at or after the patient's removal ends the exemption.
- **Test:** `TestKnownBugReferenceReturnsADeletedPatient`, which is expected to fail.
