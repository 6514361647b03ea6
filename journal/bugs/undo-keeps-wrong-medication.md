# Undo left the wrong drug in a chart

- **ID:** clients1-2. **Promises:** I12. **Status:** fixed.
- **Found by:** a model-run tester of clients and connectors.
- **Symptom:** A prescription that `--keep-stored` had kept still resolved to the undone run's Medication.
- **Cause:** Undo refreshed only the Medications that the source's current entries reference.
- **Fix:** It refreshes each one that the list has.
- **Test:** `TestUndoRevertsTheMedicationOfAKeptPrescription` in internal/admin/fhirimport; mutation `undo-skips-a-clients-medication`. The find's
  reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
