# An erasure destroyed another patient's later history in the former chart

- **ID:** s2ops-5. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** After a move to a new cluster or a recovery, the values that clinicians had since written for the chart's own patient were erased.
- **Cause:** The recorded version meant nothing there, so the current one became the boundary.
- **Fix:** The erasure reads the list's archived versions, and spares those after the last restored or missing one that may have the source's entries. After a recovery without such a version, it sends the departure's own generation.
- **Test:** `TestErasureAfterAMoveKeepsTheNewHistoryOfTheFormerChart` and `TestDepartureOutlastsARecovery` in test/e2e.
- **Cost:** One query of the archives for each such list. The request to an archive and `erasures.json` each have one more optional field.
