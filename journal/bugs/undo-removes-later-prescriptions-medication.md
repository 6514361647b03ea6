# Undo removed a Medication that a later run's prescription referenced

- **ID:** clients4-12. **Promises:** I12. **Status:** fixed.
- **Found by:** a model-run tester of clients and import.
- **Symptom:** The list got `missing-medication`.
- **Cause:** A Medication that was missing before its run was always removed.
- **Fix:** It stays until the later run is undone too.
- **Test:** `TestUndoKeepsAOnceMissingMedicationForALaterPrescription` in internal/admin/fhirimport; mutation `undo-ignores-a-later-prescription`. The
  find's reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
