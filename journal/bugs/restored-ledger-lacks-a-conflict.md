# A restore dropped the conflicts of allergies that blind writes had erased

- **ID:** backup-7. **Promises:** I9, I11. **Status:** fixed.
- **Found by:** a model-run tester of backup and restore.
- **Symptom:** Lists had neither the allergy nor a conflict, even after a complete export.
- **Cause:** Any mark of the source counted as proof that the blind write had been examined, also one that the restored ledger did not know.
- **Fix:** The check also runs if the mark is ahead of the ledger, and the run that closes `restored-ledger` visits every list.
  bugs/backup-overlaps-an-import.md has the part of restore.
- **Test:** `TestConflictThatARestoredLedgerLacksIsFoundAgain` in internal/admin/fhirimport; mutation `unknown-mark-hides-blind-write`.
- **Cost:** In such a list, a client's conditional deletion is a conflict too.
- **Failed attempts:** None.
