# A swapped map in an undated export withheld nothing

- **ID:** clients4-4. **Promises:** I7. **Status:** fixed.
- **Found by:** a model-run tester of clients and import.
- **Symptom:** The other person's allergy entered the chart, and no conflict named it.
- **Cause:** An unordered Patient was compared only with the entry of its own name, which the list lacked.
- **Fix:** The rule of bugs/undone-confirmation-swaps-patients.md applies to unordered versions too.
- **Test:** `TestSwappedMapChangesNoChartWithoutAConfirmation` in internal/admin/fhirimport; mutation `unordered-new-patient-is-no-dispute`. The find's
  reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
