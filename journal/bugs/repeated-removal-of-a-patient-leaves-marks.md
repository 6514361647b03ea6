# A repeated removal of an edited Patient left its lists marked

- **Status:** fixed. **Found by:** seed 806 of `TestOperatorGetsOnlyExpectedConflictsAndCorrectCharts`.
- **Symptom:** `--take-source` for an edited `Patient` was killed and repeated, in a record that also had a client's `Patient`. The chart's emptied lists kept [their conflict](../removed-patients.md), and stayed unreadable until another import.
- **Cause:** The kill came between the write of the record and that of its ledger. The repetition had no entry left to remove, so it stored that ledger only after the other lists, which read the outdated one.
- **Fix:** The pass for removed Patients also stores a ledger that no longer keeps one.
- **Test:** `TestRepeatedRemovalOfAnEditedPatientEndsTheMark`, with a kill at every write.
