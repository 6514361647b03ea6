# Restore keeps a stale copy by its time

- **ID:** s4ops-1. **Status:** fixed. **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** `restore --overwrite` ran during a slow export. A client then edited the records, and the export saved those edits. After lost disks, a survivor that had missed them kept the overwritten values, and the restore of that backup ended the suspension with exit code 0. An earlier overwrite under a fast clock did the same, and so did a move from a cluster whose export had one. Release 0.6.0 has this bug too.
- **Cause:** `compareRecords` asks `isStale` only if `CompareBackups` puts the copy before the backup. Without positions of one cluster, that compares times.
- **Fix:** During a suspension, a copy below the backup's version that counts as newer only by its time is `unknown-history`. Replacing it was rejected, because an operator's `--overwrite --key` during that suspension gives the same record.
- **Test:** `TestRestoreReplacesAStaleCopyThatIsDatedAfterTheBackup` in internal/admin/backup.
- **Cost:** Such a record keeps the suspension until an operator decides it. That includes one which the operator has just restored from an older backup.
