# A chart's history showed its former patient

- **ID:** 0.6 user-3, 0.6 user-4. **Status:** fixed. **Found by:** a model-run tester who followed the manual, on real processes.
- **Symptom:** After the undo of a wrong import, a token for one patient read another's name and prescription in the history (user-3). They stayed there after that other patient's erasure (user-4).
- **Cause:** Undo, unbind and a move changed only the current values, and an erasure went by key.
- **Fix:** [Import records each departure](../departures.md), readers withhold the earlier values, and an erasure destroys them. That page has the cost.
- **Test:** `TestHistoryOfAChartWithholdsAPatientWhoHasLeftIt`
