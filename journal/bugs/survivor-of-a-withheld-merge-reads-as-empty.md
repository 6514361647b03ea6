# The survivor of a withheld or running merge had no allergies

- **ID:** s2chart-3 and s2chart-16. **Promises:** FH4, FH6, I20. **Status:** partly fixed.
- **Found by:** a model-run tester of the changes of import, restore and erasure.
- **Symptom:** An edit or a new name withheld the duplicate's `Patient`, and no `patient-merged` conflict opened (3). A new survivor was known before its lists were marked (16).
- **Cause:** The merge read links only from the stored entry. The marks were written with the duplicate's batch, while other batches wrote the survivors.
- **Fix:** Links count in withheld versions too, and a pass of its own writes the marks before any `Patient`; see [the rule](../merged-patients.md).
- **Test:** `TestMergeIsReportedAlthoughAnEditWithholdsThePatient`, `TestMergeIsReportedAlthoughTheChartIsBlocked` and `TestNewSurvivorIsMarkedBeforeItsPatientIsWritten`.
- **Cost:** The conflict outlasts the undo of a blocked export, and a client's removal of the link, until it is resolved or the source exports that `Patient` again.
- **Still open:** Two cases, with an expected-failure test each:
  - A duplicate that is blocked at its first export gets only an `identity` conflict, and the survivor's lists have no mark (3): `TestKnownBugSurvivorOfADuplicateThatWasNeverBoundReadsAsEmpty`.
  - An undo has no pass for the links, so it can return a removed survivor's `Patient` before the marks (16): `TestKnownBugSurvivorReadsAsEmptyDuringAnUndo`. They do precede the returned link.
