# A restored ledger with a killed write hid an entry that the source then removed

- **ID:** import-model-4. **Promises:** I11. **Status:** fixed.
- **Found by:** seed 820000083 of `TestOperatorGetsOnlyExpectedConflictsAndCorrectCharts`.
- **Symptom:** A backup read the ledger between a killed import and its repetition, and the client-edited list after both. After the restore, a
  removed resource stayed in the list without a conflict.
- **Cause:** The list's mark matched no intent, so the entry had no base, and its removal counted as merged. The open intent disabled the check for
  such entries.
- **Fix:** In a list that is ahead of its ledger, an entry of the source without a base gets an unknown one.
- **Test:** `TestEntryThatARestoredLedgerOnlyAnnouncesIsAConflictAfterItsRemoval` in internal/admin/fhirimport; mutation `restored-intent-hides-an-entry`.
  It was not run on real processes.
- **Cost:** The removal needs a resolution.
- **Failed attempts:** None.
