# A Medication of an undone run entered charts later

- **ID:** import-5. **Promises:** I12, I4. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** A later prescription resolved to the undone run's drug, with exit code 0.
- **Cause:** Undo kept every new Medication in its own record.
- **Fix:** Undo removes it there. A list that references it keeps its copy.
- **Test:** `TestUndoneMedicationEntersNoLaterList` in internal/admin/fhirimport; mutation `undo-keeps-new-medication`. The find's reproduction and its
  control pass.
- **Cost:** None known.
- **Failed attempts:** None.
