# An erasure left a patient whom release 0.6.0 had moved

- **ID:** s1erase-4. **Status:** fixed for the erasure, open before it.
- **Found by:** a model-run tester of erasure, history and revert.
- **Symptom:** `erase --patient` exits with 0, and the former chart's history still serves the patient's name and entries to every client.
- **Cause:** `addFormerLists` reads only the records of departures, which release 0.6.0 did not write.
- **Fix:** The bindings' history has the former charts. If one has no departure of the patient, the erasure destroys all earlier values of the lists that the source has written there.
- **Test:** `TestErasureFindsTheFormerChartOfAMoveWithoutADeparture` in internal/admin/fhirimport.
- **Cost:** Nothing records the version at which the patient left, so those lists also lose their history since the move. The erasure of a patient who has moved reads the source's ledger once more.
- **Open:** Until an erasure, clients read those values. A binding forgets a former chart after an undo, or if it changes ten runs later. `TestHistoryWithholdsAPatientWhomAnEarlierReleaseMoved` and `TestErasureFindsTheChartThatAnEarlierReleasesUndoHasVacated` are the expected failures. They check the two records that withhold or destroy a history, and run no archive.
