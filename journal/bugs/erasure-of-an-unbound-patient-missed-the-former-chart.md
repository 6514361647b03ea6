# The erasure of an unbound patient missed the former chart

- **ID:** s2ops-3. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** The undo log and the former chart's history kept the name and the prescription.
- **Cause:** An erasure selected only the bindings that hold or claim the chart.
- **Fix:** It also selects an unbound patient whose last chart is erased. If the binding's history has no chart, the erased chart's departures decide.
- **Test:** `TestErasureOfAnUnboundPatientCoversTheFormerChart`, `TestErasureOfAFormerChartKeepsThePatientWhoWasUnboundLater`.
- **Cost:** One read for each erased chart. Such a patient may be another person than the erased one, so it is not barred from other charts, and a restore does not skip its lists there.
