# Undo of `--take-source` did not bring back a client's edit of a Medication

- **ID:** clients1-3. **Promises:** I12. **Status:** fixed.
- **Found by:** a model-run tester of clients and connectors.
- **Symptom:** The pharmacist's correction and its conflict were gone, with exit code 0.
- **Cause:** Undo never reverted an included Medication's entry or base.
- **Fix:** It does where the run kept or replaced a version other than the base.
- **Test:** `TestUndoRevertsTheResolutionOfAnEditedMedication` in internal/admin/fhirimport; mutation `undo-skips-an-edited-medication`. The find's
  reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
