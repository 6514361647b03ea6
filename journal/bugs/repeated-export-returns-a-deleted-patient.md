# A repeated export returns a deleted patient

- **ID:** s4gap-9. **Promise:** I4, I10. **Status:** fixed. **Found by:** a model-run tester of the fixes for joining patients.
- **Symptom:** An increment was imported again after a later one had deleted its patient. The patient got an `out-of-date` conflict, and the next regular import exited with 6 too.
- **Cause:** `isReturning` does not compare the age of the export with that of the removal.
- **Fix:** A repeated export that is older than the removal in the same chart is no return. It leaves the removal in the ledger, so a later return is still found.
- **Test:** `TestRepeatedExportReturnsNoDeletedPatient` and `TestDeletedPatientReturnsAfterARepeatedExportAndAReference`.
- **Cost:** None.
