# A history serves an erased value that settle has chosen

- **ID:** s4ops-7. **Status:** open. **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** A server missed an erasure, and a backup followed. After lost disks, `settle` chose that server's value, and the restore replaced it with the backup's tombstone or new value. Restore, `erase repeat` and `erase status` exited with 0, and any client read the erased value with `get --version`. Release 0.6.0 did not serve it in one run.
- **Cause:** The archives store the choice as a new version above the logged tombstone. `findStaleKeys` looks only at the current record, finds one from a later backup, and so adds no pending key.
- **Rule that would fix it:** Before a restore replaces a value of an erased key that precedes its tombstone, log that key as pending, with the replacement as its new bound.
- **Test:** `TestArchivesDestroyAnErasedChoiceThatALaterBackupReplaces` in internal/admin/fhirimport, as an expected failure.
