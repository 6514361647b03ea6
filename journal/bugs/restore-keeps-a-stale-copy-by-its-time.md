# Restore keeps a stale copy by its time

- **ID:** s4ops-1. **Status:** open. **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** `restore --overwrite` ran during a slow export. A client then edited the records, and the export saved those edits. After lost disks, a survivor that had missed them kept the overwritten values, and the restore of that backup ended the suspension with exit code 0. An earlier overwrite under a fast clock did the same, and so did a move from a cluster whose export had one. Release 0.6.0 has this bug too.
- **Cause:** `compareRecords` asks `isStale` only if `CompareBackups` puts the copy before the backup. Without positions of one cluster, that compares times.
- **Rule that would fix it:** A survivor that precedes the suspension and has a lower version than the backup's record is stale, whatever its `BackupTime`.
- **Test:** `TestRestoreReplacesAStaleCopyThatIsDatedAfterTheBackup` in internal/admin/backup, as an expected failure.
