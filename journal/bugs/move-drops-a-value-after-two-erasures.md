# A move drops a value that follows the erasures of both clusters

- **ID:** s3move-2. **Status:** fixed. **Found by:** a model-run tester of erasure and restore, on real processes.
- **Symptom:** An erasure was unfinished at the first export. It was repeated in the new cluster, as the manual says, and then in the old one. The last restore exited with 0, and a value that a client had written since read as not found.
- **Cause:** The old cluster's later start replaces the new cluster's in the list, so `SelectUnordered` sees no erasure of the new cluster. Its tombstone has no `BackupTime`, so `compareRecords` keeps it as a client's deletion.
- **Fix:** `CheckRestoredKeys` reads each erased key that has a later value in the backup. If it is deleted, and not as the successor of a copy, restore names it and exits with 1.
- **Test:** `TestMoveKeepsAValueThatFollowsTheErasuresOfBothClusters`.
- **Cost:** One read for each such key. The operator restores the named keys with `--overwrite`.
