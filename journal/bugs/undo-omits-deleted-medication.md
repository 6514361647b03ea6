# Undo did not bring back the deleted Medication of a kept prescription

- **ID:** import2-4. **Promises:** I12, I8. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** The prescription named no drug. The deletion and its undo both exited with 0.
- **Cause:** Deleting Medications was new, and considered only the source's current entries.
- **Fix:** Any entry that references a Medication which the list has had gets it back, or is a `missing-medication` conflict.
- **Test:** `TestKeptPrescriptionKeepsItsMedications` in internal/admin/fhirimport; mutation `undo-skips-a-deleted-medication`. The find's reproduction and
  its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
