# An erasure left a patient whom release 0.6.0 had moved

- **ID:** s1erase-4. **Status:** fixed from the source's next import on, if it exports `Patient` resources.
- **Found by:** a model-run tester of erasure, history and revert.
- **Symptom:** `erase --patient` exits with 0, and the former chart's history still serves the patient's name and entries to every client.
- **Cause:** `addFormerLists` reads only the records of departures, which release 0.6.0 did not write.
- **Fix:** The bindings' history has the former charts. If one has no departure of the patient, the erasure destroys all earlier values of the lists that the source has written there.
  A binding forgets a chart after an undo or ten runs, but the ledger keeps the row of the `Patient` that has left. The erasure follows those rows too, and each import records the departures that they lack.
- **Test:** `TestErasureFindsTheFormerChartOfAMoveWithoutADeparture`, `TestHistoryWithholdsAPatientWhomAnEarlierReleaseMoved` and `TestErasureFindsTheChartThatAnEarlierReleasesUndoHasVacated` in internal/admin/fhirimport.
- **Cost:** Nothing records the version at which the patient left, so those lists also lose their history since the move. The erasure of a patient who has moved reads the source's ledger once more.
  Each import reads one record for each patient that has ever left a chart of its source.
- **Open:** Clients read those values until that import. Without a `Patient`, an undone row names no patient, and a moved one may be a resource that the source has refiled. `TestHistoryWithholdsAPatientWithoutAPatientResource` is the expected failure.
- **Built and dropped:** Import recorded a departure without a patient for a chart that had none, if one of its lists had an undone or moved row and no present one. The expected failure then passed.
  But two charts that nobody had left got a departure too: after the undo of a patient's first allergy, and after the source had refiled a patient's only allergy.
  A departure is permanent, withholds that chart's history and stops `revert`. Requiring that the source has no present row in the whole chart would spare only the first case.
