# A restore of an older backup made the latest backup keep a stale value

- **ID:** core12-5c. **Promises:** X7. **Status:** fixed.
- **Found by:** a model-run developer, by reading. It was shown in a Go test, and not on real processes.
- **Symptom:** After `recover`, a restore is killed once it has promised a record's next slot. An older backup is restored, and then the latest. The record keeps a stale value as an edit.
- **Cause:** To decide the promised slot, the older backup's restore writes the current value again. The copy has a higher slot, and loses the source version of a choice of `settle`.
- **Fix:** After a recovery the copy names its source version, as a choice of `settle` does. The source version follows the marks of imports in the provenance, and import skips it. Release 0.3.0 reads it as marks of unknown sources.
- **Test:** `TestRestoreReplacesAStaleValueThatAnOlderBackupHasRewritten` and `TestRestoreReplacesAStaleImportThatAnOlderBackupHasRewritten` in internal/admin/backup. The mutations are in internal/harness/mutation/losing_proposals.go.
- **Cost:** 105 bytes in such a copy. One with about 120 marks or more loses them, and import takes it for a blind write.
- **Failed attempts:** The first fix kept the marks of imports in place of the source version. An imported list, edited or not, still passed the latest backup's slot after repeated copies.
