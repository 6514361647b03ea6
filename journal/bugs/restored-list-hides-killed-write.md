# A restored list kept an entry of a killed import that the source had since removed

- **ID:** import-model-3. **Promises:** I11. **Status:** fixed.
- **Found by:** seed 3303 of `TestOperatorGetsOnlyExpectedConflictsAndCorrectCharts`.
- **Symptom:** A backup read a client-edited list between a killed import and its repetition, and the ledger after the allergy had moved. After the
  restore and the repeated imports, both patients had the allergy, without a conflict.
- **Cause:** The ledger attributes a killed write to its repetition. So the entry had no base at the restored list's mark, and its removal counted as merged.
- **Fix:** Such an entry's base is unknown, so any difference from the source is `unknown-history`.
- **Test:** `TestRestoredEntryOfAKilledImportIsAConflictAfterItsRemoval` in internal/admin/fhirimport; mutation `restored-list-hides-a-killed-write`.
  It was not run on real processes.
- **Cost:** The removal needs a resolution.
- **Failed attempts:** None.
