# A backup that overlapped an import restored a ledger that disagreed with the lists, without a conflict

- **ID:** the export and restore side of backup-3, backup-7 and backup-9. **Promises:** I4, I9, I11, I12, X5. **Status:** fixed.
- **Found by:** a model-run tester of backup, restore and upgrade.
- **Symptom:** After a restore into a new cluster, lists kept another patient's allergy, lost their conflicts, or were left out of an undo, while
  `import conflicts` did not name them.
- **Cause:** A backup is no snapshot, so it can have a list from after an import and its ledger from before. Nothing recorded that.
- **Fix:** Export reads each source's state before and after the records, and names the sources whose state was finished and unchanged. Restore writes
  each state first, with `restored-ledger` open. It closes that at the end only for such a source, and only if the whole of a complete backup went
  into a cluster where the source has not imported. That also covers an interrupted restore, and ledger records that return after lost disks.
- **Test:** `TestBackupThatOverlappedAnImportRestoresWithAConflict`, `TestIncompleteBackupRestoresWithAConflict`,
  `TestInterruptedRestoreKeepsAConflictUntilItIsRepeated` and `TestLostLedgerRecordRestoresWithAConflict` in internal/admin/fhirimport; mutation
  `export-misses-an-import`.
  The three reproductions and their controls pass. In that of backup-9, the repeated import was allowed to exit with 6, for `restored-ledger`.
- **Cost:** Backups of earlier releases do not show an overlap, so each source that they restore has the conflict.
- **Failed attempts:** Comparing the write IDs in an earlier backup with its start time was rejected on paper: they come from other hosts' clocks.
