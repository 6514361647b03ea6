# A dispute withheld the undo of a Medication

- **ID:** import5-9, import5-10. **Promises:** I12. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** The wrong drug stayed, or a restored prescription lacked its Medication.
- **Cause:** The fix of clients4-1 withheld Medications, which an undo restores through the merge.
- **Fix:** An undo withholds only a Medication that was withheld before.
- **Test:** `TestUndoRevertsAMedicationOfADisputedChart` and `TestUndoneConfirmationAndExportRestoreTheFormerMedication` in internal/admin/fhirimport;
  mutation `dispute-withholds-an-undo`. The find's reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
