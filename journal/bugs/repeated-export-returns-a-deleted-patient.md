# A repeated export returns a deleted patient

- **ID:** s4gap-9. **Promise:** I4, I10. **Status:** open. **Found by:** a model-run tester of the fixes for joining patients.
- **Symptom:** An increment was imported again after a later one had deleted its patient. The patient got an `out-of-date` conflict, and the next regular import exited with 6 too.
- **Cause:** `isReturning` does not compare the age of the export with that of the removal.
- **Rule that would fix it:** Only an export that may be newer than the removal is a return.
- **Test:** `TestKnownBugRepeatedExportReturnsADeletedPatient`, which is expected to fail.
