# The undo of a `withheld` resolution did not withhold the resource again

- **ID:** clients4-9. **Promises:** I11, I12. **Status:** fixed.
- **Found by:** a model-run tester of clients and import.
- **Symptom:** It was `out-of-date`, and the next export stored it in the wrong chart.
- **Cause:** Only the last merge's conflicts recorded the withholding.
- **Fix:** The row records it, and an undo restores the row.
- **Test:** `TestUndoneResolutionWithholdsItsResourceAgain` in internal/admin/fhirimport; mutation `undo-forgets-withholding`. The find's reproduction and
  its control pass.
- **Cost:** The ledger has one more field, which release 0.3.0 ignores.
- **Failed attempts:** None.
