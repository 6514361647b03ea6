# After a restore, the undo of an import that overlapped the backup left wrong entries unreported

- **ID:** backup-9. **Promises:** I12. **Status:** fixed.
- **Found by:** a model-run tester of backup and restore.
- **Symptom:** Dozens of lists kept the wrong entry without a conflict.
- **Cause:** The repetition logged no earlier state where the backup already had the change.
- **Fix:** Where only the list had it, the undo leaves a conflict. Where the ledger had it too, the backup need not have the earlier state at all. So
  undo refuses a run that met rows of an export which the source's state lacks.
- **Test:** `TestUndoOfARunThatABackupOverlappedLeavesNothingUnreported` in internal/admin/fhirimport; mutation `undo-ignores-lost-run`.
- **Cost:** Such a run is corrected by a complete export instead.
- **Failed attempts:** None.
