# An edited Medication survives the undo of its confirmation without a conflict

- **ID:** import6-9. **Promises:** I12. **Status:** open.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** The chart is the first person's again, but has the other person's drug. Only the Patient has a conflict.
- **Cause:** The fix of import5-7 excepts every included Medication.
- **Fix:** None yet.
- **Test:** `TestKnownBugEditedMedicationOfAnUndoneConfirmationIsAConflict` in internal/admin/bulk, an expected failure.
- **Cost:** None.
- **Failed attempts:** None.
