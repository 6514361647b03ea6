# A leftover file in a complete export removed a newer allergy

- **ID:** import2-2. **Promises:** I10, I4. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** Penicillin was gone, with exit code 0.
- **Cause:** An omission had the time of the export's newest file, of any type.
- **Fix:** It has that of the newest file of its own type.
- **Test:** `TestLeftoverFileOfACompleteExportRemovesNothing` in internal/admin/fhirimport; mutation `omission-has-no-file-time`. The find's reproduction
  and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
