# The undo of a confirmation left the other person's drug

- **ID:** import5-6. **Promises:** I12. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** A prescription of warfarin resolved to insulin, without a conflict for it.
- **Cause:** An undo leaves a Medication to its own record, which the confirming run had not changed.
- **Fix:** One that was withheld is reverted like any entry.
- **Test:** `TestUndoneConfirmationWithholdsItsMedicationAgain` in internal/admin/fhirimport; mutation `undo-keeps-a-released-medication`. The find's
  reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
