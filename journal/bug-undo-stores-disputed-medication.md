# An undo puts a disputed person's Medication into the chart

- **ID:** import6-1. **Promises:** I11, I12. **Status:** open.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** The undo of a prescription's deletion restores it with the other person's drug, and that list has no conflict.
- **Cause:** A regression of the fix of import5-9 and -10. It exempts each Medication of an undo from withholding, although the Medication's own
  record may supply a later run's version.
- **Fix:** None yet.
- **Test:** `TestKnownBugUndoStoresNoMedicationOfADisputedPerson` in internal/admin/bulk, an expected failure.
- **Cost:** None.
- **Failed attempts:** None.
