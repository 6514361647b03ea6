# A reference returns a deleted patient

- **ID:** s4gap-10. **Promise:** I4. **Status:** fixed. **Found by:** a model-run tester of the fixes for joining patients.
- **Symptom:** A complete export had once omitted one removed allergy. The source later deleted the patient, and a Provenance referred to it. It got an `out-of-date` conflict, and the next regular import exited with 6 too.
- **Cause:** `chartsWithOmissions` ends the exemption of a reference, even for an omission by an export that had the `Patient`.
- **Fix:** An omission before the patient's deletion does not make a shareable resource, such as a `Provenance`, a return.
- **Test:** `TestReferenceReturnsNoDeletedPatient` and `TestDeletedPatientReturnsAfterARepeatedExportAndAReference`.
- **Cost:** None.
- **Limit:** A resource of another type still counts as a return, because the omission may have been that of the patient in an export without Patients.
