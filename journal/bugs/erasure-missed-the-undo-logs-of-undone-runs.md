# An erasure missed the undo logs of undone runs in another chart

- **ID:** erasure-fuzzer-1. **Status:** fixed.
- **Found by:** seed 7 of a model-run tester's fuzzer of erasures, on real processes.
- **Symptom:** A patient was imported and updated, both runs were undone, and the patient was imported into another chart and erased. An undo log kept the prescription.
- **Cause:** The erasure took the former charts from the binding's history, which an undo shortens.
- **Fix:** It removes the patient's steps whatever their chart.
- **Test:** `TestErasureCoversTheUndoLogsOfUndoneRunsInAnotherChart`.
- **Cost:** The erasure of a patient reads all undo logs of that patient's sources.
