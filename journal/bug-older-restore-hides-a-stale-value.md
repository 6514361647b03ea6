# A restore of an older backup made the latest backup keep a stale value

- **ID:** core12-5c. **Promises:** X7. **Status:** fixed, except for edited imports.
- **Found by:** a model-run developer, by reading. It was shown in a Go test, and not on real processes.
- **Symptom:** After `recover`, a restore is killed once it has promised a record's next slot. An older backup is restored, and then the latest. The record keeps a stale value as an edit.
- **Cause:** To decide the promised slot, the older backup's restore writes the current value again. The copy has a higher slot, and loses the source version of a choice of `settle`.
- **Fix:** After a recovery the copy names its source version, as a choice of `settle` does. A value that has the marks of an import keeps those instead. It can still pass the latest backup's slot, but only after the killed restore and the older one have both run twice or more.
- **Test:** `TestRestoreReplacesAStaleValueThatAnOlderBackupHasRewritten` in internal/admin/bulk, and the mutation `restore-copy-hides-a-stale-value`.
- **Cost:** None.
- **Failed attempts:** None.
