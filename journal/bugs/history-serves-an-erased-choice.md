# A history serves an erased value that settle has chosen

- **ID:** s4ops-7. **Status:** narrowed. **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** A server missed an erasure, and a backup followed. After lost disks, `settle` chose that server's value, and the restore replaced it with the backup's tombstone or new value. Restore, `erase repeat` and `erase status` exited with 0, and any client read the erased value with `get --version`. Release 0.6.0 did not serve it in one run.
- **Cause:** The archives store the choice as a new version above the logged tombstone. `findStaleKeys` looks only at the current record, finds one from a later backup, and so adds no pending key.
- **Fix:** Restore and `recover` name the key and exit with 1, if a copy from a later backup may have replaced a choice or a version from before the tombstone.
  Its version shows both, because a restore keeps the counter of the version that it replaces.
- **Remainder:** The archives serve the value until the key is erased again, and `erase status` exits with 0. A copy below the tombstone is named only by the first repetition that sees it. A returned first version of a chart's note looks like a placeholder, and is not named.
- **Test:** `TestArchivesDestroyAnErasedChoiceThatALaterBackupReplaces`, whose last check is an expected failure, and `TestRestoreOfNewDataAsksNoArchiveToErase` in internal/admin/fhirimport.
- **Cost:** The key is also named if the replaced value was new data.
- **Not examined:** The archived values of import's own records, if `settle` chooses one from before a patient's erasure.
- **Failed attempts:** The first fix made that copy the key's bound in the archives. It [destroyed new data](restore-destroys-the-history-of-new-data.md), and was undone. A bound cannot separate a choice from the lower writes since the backup. Making every restored erased key pending would need every agent in each restore after lost disks, and would destroy the history of all new data.
