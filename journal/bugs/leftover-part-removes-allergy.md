# A leftover file removed a newer allergy if its type had two files

- **ID:** clients4-6. **Promises:** I4, I10. **Status:** fixed.
- **Found by:** a model-run tester of clients and import.
- **Symptom:** The allergy was removed, with exit code 0.
- **Cause:** An omission had the time of its type's newest file, although any of them may lack the resource.
- **Fix:** It has that of the oldest.
- **Test:** `TestLeftoverPartOfACompleteExportRemovesNothing` in internal/admin/fhirimport; mutation `omission-takes-the-newest-file`. The find's
  reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
