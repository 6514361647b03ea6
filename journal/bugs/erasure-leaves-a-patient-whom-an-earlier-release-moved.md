# An erasure leaves a patient whom release 0.6.0 has moved

- **ID:** s1erase-4. **Status:** open.
- **Found by:** a model-run tester of erasure, history and revert.
- **Symptom:** `erase --patient` exits with 0, and the former chart's history still serves the patient's name and entries to every client.
- **Cause:** `addFormerLists` reads only the records of departures, which release 0.6.0 did not write.
- **Plan:** The bindings' history has the former charts, but not the version at which the patient left. Erasing below the current version would destroy the other patient's later history for good, so the boundary has to come from the undo logs or the archived provenance. No fix was attempted.
- **Test:** `TestErasureFindsTheFormerChartOfAMoveWithoutADeparture` in internal/admin/fhirimport is expected to fail.
