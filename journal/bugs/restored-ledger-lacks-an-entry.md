# After a restore, an allergy stayed in the wrong patient's list

- **ID:** backup-3. **Promises:** I4, X5. **Status:** fixed.
- **Found by:** a model-run tester of backup and restore.
- **Symptom:** The backup had a list from between two imports, and its ledger from before both. No later import removed the entry or reported it.
- **Cause:** As in bugs/moved-entry-goes-stale.md: an edited list had an entry without a row.
- **Fix:** The same. bugs/backup-overlaps-an-import.md has the part of restore.
- **Test:** `TestEntryThatARestoredLedgerLacksFollowsItsSource` in internal/admin/fhirimport; mutation `found-entry-counts-as-unedited`.
- **Cost:** None known.
- **Failed attempts:** None.
