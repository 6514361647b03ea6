# After a restore, a deleted allergy stayed in a list that a killed import had written

- **ID:** KB40. **Promises:** I4. **Status:** fixed.
- **Found by:** seed 3082 of `TestOperatorGetsOnlyExpectedConflictsAndCorrectCharts`.
- **Symptom:** A backup had the list of a killed import and the ledger of its repetition. After a client's edit, the source's deletion had no effect,
  with exit code 0.
- **Cause:** The list agreed with the ledger, so it kept its old mark. Once it was edited, that mark selected the bases from before the import.
- **Fix:** A list whose mark is behind the ledger is rewritten when it is visited.
- **Test:** `TestRestoredListOfAKilledImportFollowsItsSourceAfterAnEdit` in internal/admin/fhirimport; mutation `outdated-mark-stays`.
- **Cost:** One write for each such list.
- **Failed attempts:** None.
