# An archive kept an erased patient's ID after an undone import

- **ID:** 0.6 archive-14, which is one half of erase-1. The other is 0.6 archive-13. **Status:** fixed.
- **Found by:** a model-run tester of archives.
- **Symptom:** After two imports were undone and their patient erased, an archived ledger record still had the patient's ID.
- **Cause:** The erasure found only the ledger records of current bindings.
- **Fix:** Each erasure of a patient destroys the earlier values of all of import's own records, and [empties the chart's departures](../departures.md).
- **Tests:** `TestErasureCoversWhatOnlyTheArchivesHave` in test/e2e, and `TestErasureEmptiesTheChartsDepartures` in internal/admin/fhirimport.
- **Cost:** Those records have no history before the last erasure.
