# After a client removes the wrong Patient, the undo of its confirmation does nothing

- **ID:** import6-2. **Promises:** I12. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** The other person's next complete export replaces the chart's allergies, with exit code 0.
- **Cause:** `revertEntry` makes the base unknown only for an edited entry, and not for a deleted one.
- **Fix:** A deleted entry's base becomes unknown too.
- **Test:** `TestUndoneConfirmationOfADeletedPatientIsADispute` and `TestDeletionOfATakenVersionIsAConflictAfterTheUndo`
  in internal/admin/fhirimport; mutation `deletion-keeps-an-undone-confirmation`. The find's
  reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
