# A Patient record that was not a Bundle ended the withholding

- **ID:** clients4-10. **Promises:** I7. **Status:** fixed.
- **Found by:** a model-run tester of clients and import.
- **Symptom:** The other person's allergy entered the chart.
- **Cause:** The conflict `not-a-bundle` replaced those from which the dispute was derived.
- **Fix:** The ledger records the dispute, and a skipped list keeps it. Such a list also compares its rows' persons.
- **Test:** `TestUnparsablePatientListEndsNoDispute` in internal/admin/fhirimport; mutations `skipped-list-ends-a-dispute` and
  `skipped-list-begins-no-dispute`. The find's reproduction and its control pass.
- **Cost:** The ledger has one more field, which release 0.3.0 ignores.
- **Failed attempts:** None.
