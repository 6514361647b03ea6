# A restore undid the erasures, confirmations and imports that ran beside it

- **Status:** fixed (0.6 restore-2, 0.6 restore-4 and 0.6 restore-10).
- **Found by:** a model-run tester of restore.
- **Symptom:** During `restore --overwrite`:
  - A chart was given to another person, and then got the former person's lists (restore-4).
  - Patients were erased, and an interrupted restore brought their lists back permanently (restore-2).
  - An import added an allergy, which an interrupted restore reverted without a conflict (restore-10).
- **Cause:** Restore checked for those commands before its first write and after its last one.
- **Fix:** [One bulk command at a time](../command-lock.md). The other command is refused. After `maskstore abandon` it runs, and the restore can write no more.
  An abandoned restore may have one write in flight for each worker, and an erasure cannot fence a key that it has never seen. So restore creates a chart's key that is no list as a tombstone first, which costs a read and a write.
- **Test:** `TestAbandonedRestoreCreatesNoKeyInAnErasedChart`, `TestPausedRestoreUndoesNoOtherCommand` and `TestImportThatClosesARestoredConflictDecidesTheWriteInFlight` in internal/admin/fhirimport, `TestUnfinishedRestoreStopsImportsButNoBackup` in internal/admin/backup, and those of internal/admin/commandlock.
- **Cost:** One more round trip for each bulk write, a new record, and the refusals. A restore stops the running imports of all sources.
- **Failed attempts:** None.
