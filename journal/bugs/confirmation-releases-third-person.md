# Removing the wrong Patient stored his withheld allergy

- **ID:** clients4-8. **Promises:** I7, I11. **Status:** fixed.
- **Found by:** a model-run tester of clients and import.
- **Symptom:** The allergy entered the other chart, although it had an open `wrong-patient`.
- **Cause:** An accepted removal counted as a confirmation, and a confirmation released every withheld resource.
- **Fix:** A removal confirms nothing. A resource needs its own resolution if the map contradicts it, or if its dispute has ended without a
  confirmation.
- **Test:** `TestSwappedMapChangesNoChartWithoutAConfirmation`, `TestConfirmationReleasesNothingThatTheMapContradicts` and
  `TestConfirmationReleasesNothingOfAnEarlierDispute` in internal/admin/fhirimport; mutations `confirmation-releases-a-remapped-resource` and
  `confirmation-releases-an-earlier-dispute`. The find's reproduction and its control pass.
- **Cost:** The ledger has one more field, which release 0.3.0 ignores.
- **Failed attempts:** None.
