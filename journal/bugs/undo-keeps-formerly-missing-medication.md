# Undo left the wrong drug in a chart if its Medication had been deleted or missing

- **ID:** import2-3. **Promises:** I12. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** The prescription resolved to the undone drug, with exit code 0.
- **Cause:** A list kept its copy whenever the Medication's own record became empty.
- **Fix:** It loses the copy if the Medication was deleted before the run, or the list lacked it then.
- **Test:** `TestUndoRemovesAMedicationThatWasMissingBefore` in internal/admin/fhirimport; mutation `undo-keeps-a-missing-medication`. The find's
  reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
