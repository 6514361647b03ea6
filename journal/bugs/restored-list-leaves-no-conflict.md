# A restore returned lists to an earlier state, and no import noticed

- **ID:** import-19, backup-5. **Promises:** I4, I11, U1. **Status:** fixed.
- **Found by:** model-run testers of import and of backup.
- **Symptom:** After "Undo wrong writes", a stopped order was active again without a conflict. With an importer of release 0.2.0, the repeated import
  left out the entries since the backup. Every command exited with 0.
- **Cause:** Restore left no trace in a source's state, and an import visits only the lists that its export or its ledger names. Release 0.2.0 takes a
  provenance of format 2 for a blind write.
- **Fix:** Before its first write of a list, and again after its last, restore opens `restored-lists` for each source that may have imported since the
  backup, and supersedes its running command. The next import visits every list of the ledger and then closes the conflict. The write converts the
  state, so release 0.2.0 refuses the source. Import also visits each list that a resolution names (`TestRestoredListTakesAResolutionAgain`).
- **Test:** `TestRestoredListIsAConflictOfTheSourcesThatImportedSince`, `TestNextImportChecksEveryRestoredList` and
  `TestImportDuringARestoreDoesNotCloseItsConflict` in internal/admin/fhirimport; mutations `import-skips-restored-lists` and `restore-flags-only-once`.
  Both reproductions and their controls pass.
- **Cost:** The first import after such a restore reads all of the source's lists. An importer of release 0.2.0 must be upgraded first.
- **Failed attempts:** None.
