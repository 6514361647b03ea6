# An edited Medication survives the undo of its confirmation without a conflict

- **ID:** import6-9. **Promises:** I12. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** The chart is the first person's again, but has the other person's drug. Only the Patient has a conflict.
- **Cause:** The fix of import5-7 excepts every included Medication.
- **Fix:** The base of a Medication that the undone run released becomes unknown too.
- **Test:** `TestEditedMedicationOfAnUndoneConfirmationIsAConflict` in internal/admin/fhirimport; mutation `edited-medication-keeps-a-confirmation`. The
  find's reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
