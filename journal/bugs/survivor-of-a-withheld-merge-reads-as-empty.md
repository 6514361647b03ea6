# The survivor of a withheld or running merge had no allergies

- **ID:** s2chart-3 and s2chart-16. **Promises:** FH4, FH6, I20. **Status:** fixed.
- **Found by:** a model-run tester of the changes of import, restore and erasure.
- **Symptom:** An edit or a new name withheld the duplicate's `Patient`, and no `patient-merged` conflict opened (3). A new survivor was known before its lists were marked (16).
- **Cause:** The merge read links only from the stored entry. The marks were written with the duplicate's batch, while other batches wrote the survivors.
- **Fix:** Every stated link counts, and a pass of its own writes the marks before the merges of an import or an undo; see [the rule](../merged-patients.md).
- **Test:** `TestSurvivorOfADuplicateThatWasNeverBoundIsMarked`, `TestSurvivorIsMarkedDuringAnUndo`, `TestMergeIsReportedAlthoughAnEditWithholdsThePatient`, `TestMergeIsReportedAlthoughTheChartIsBlocked` and `TestNewSurvivorIsMarkedBeforeItsPatientIsWritten`.
- **Cost:** The conflict lasts until it is resolved.
- **Failed attempts:** The first fix read the links only for existing rows, and had no pass in an undo. It missed a duplicate that was blocked at its first export, and a survivor that an undo returned.
