# An undo puts a disputed person's Medication into the chart

- **ID:** import6-1. **Promises:** I11, I12. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** The undo of a prescription's deletion restores it with the other person's drug, and that list has no conflict.
- **Cause:** A regression of the fix of import5-9 and -10. It exempts each Medication of an undo from withholding, although the Medication's own
  record may supply a later run's version.
- **Fix:** The exemption applies only to a version that the list had before the undone run.
- **Test:** `TestUndoStoresNoMedicationOfADisputedPerson` in internal/admin/fhirimport; mutation `undo-releases-any-medication`. The find's reproduction and
  its control pass.
- **Cost:** The restored prescription lacks its Medication until the `withheld` conflict is resolved.
- **Failed attempts:** None.
