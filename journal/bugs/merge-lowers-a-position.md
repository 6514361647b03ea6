# A merge lowered a position, and old disks served

- **ID:** s1disk-1. **Status:** fixed. **Found by:** a model-run tester of the fixes of old disks and of the archive.
- **Symptom:** Eight restored snapshots served an old value, although the agent itself had later positions. cde44df9 refuses them.
- **Cause:** The higher directory number won even if both entries named one directory. An upgraded file counts from 0, as does an agent that ignores a revoked one's tables.
- **Fix:** Entries of one directory merge by position, and keep the higher number. It costs nothing.
- **Test:** `TestMergeOfOneDirectoryKeepsTheLaterPositionWhateverItsNumber`
