# A history serves an erased value that settle has chosen

- **ID:** s4ops-7. **Status:** fixed. **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** A server missed an erasure, and a backup followed. After lost disks, `settle` chose that server's value, and the restore replaced it with the backup's tombstone or new value. Restore, `erase repeat` and `erase status` exited with 0, and any client read the erased value with `get --version`. Release 0.6.0 did not serve it in one run.
- **Cause:** The archives store the choice as a new version above the logged tombstone. `findStaleKeys` looks only at the current record, finds one from a later backup, and so adds no pending key.
- **Fix:** During a suspension, a copy from a later backup becomes the key's bound, and the key becomes pending, if the copy has replaced a choice or a version from before the tombstone.
  Its version shows both, because a restore keeps the counter of the version that it replaces. So the rule also holds after an interruption, and in another directory.
- **Test:** `TestArchivesDestroyAnErasedChoiceThatALaterBackupReplaces` and `TestRestoreOfNewDataAsksNoArchiveToErase` in internal/admin/fhirimport.
- **Cost:** That restore needs every agent ([s3ops-6](stopped-agent-keeps-cluster-suspended.md)), and the record loses all its earlier values. That also happens if the choice was stale new data, or if the survivor is an `--overwrite` of a blind write.
- **Not examined:** The archived values of import's own records, if `settle` chooses one from before a patient's erasure.
- **Failed attempts:** None was built. Making every restored erased key pending would need every agent in each restore after lost disks, and would destroy the history of all new data.
