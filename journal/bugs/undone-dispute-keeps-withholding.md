# An undone dispute went on withholding while the Patient record was not a Bundle

- **ID:** import5-11. **Promises:** I11, I12. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** New allergies stayed `withheld`, also after `--take-source`.
- **Cause:** The fix of clients4-10 kept any dispute of a skipped list.
- **Fix:** It is kept only if the rows did not show it, and the source still has a Patient there.
- **Test:** `TestUndoEndsTheDisputeOfAnUnparsablePatientList` in internal/admin/fhirimport. The find's reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
