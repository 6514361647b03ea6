# An `unknown-order` dispute ended when the ledger dropped the Patient's text

- **ID:** import5-12. **Promises:** I7. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** The other person's next allergy entered the chart.
- **Cause:** Each merge compared that text again.
- **Fix:** A dispute lasts while such a version has no text.
- **Test:** `TestChartTakesNoAllergyOfAnUnconfirmedPerson` in internal/admin/fhirimport; mutation `dropped-text-ends-a-dispute`. The find's reproduction and
  its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
