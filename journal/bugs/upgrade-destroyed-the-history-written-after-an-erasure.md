# After an upgrade, `erase repeat` destroyed the values written since an erasure

- **ID:** s1erase-8. **Status:** fixed.
- **Found by:** a model-run tester of erasure, history and revert.
- **Symptom:** In a cluster that had ever had a lossy recovery, the new values of an erased key became `erased` in the history.
- **Cause:** A Commit that release 0.6.0 had archived has no epoch, and counted as older than every recovery.
- **Fix:** An archive that has already applied the same tombstone spares such a version unless it has marked it as erased.
- **Test:** `TestRepeatedErasureSparesLaterCommitsOfAnEarlierRelease` in internal/history/archive.
- **Cost:** None. An archive that has missed the erasure still cannot order those versions, and destroys them.
