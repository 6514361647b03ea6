# A detected snapshot replaced the saved position, so a later snapshot passed as current

- **ID:** core8-1. **Promises:** B3, A1. **Status:** fixed.
- **Found by:** a model-run tester of the core.
- **Symptom:** Eight servers started from one snapshot and then from a later one, and reads were stale. Their current directories could also count as old afterwards.
- **Cause:** The agent saved the position of any disk that was no source, although nothing had refilled it.
- **Fix:** A marked directory takes a new ID, so agents treat it as a replacement, and keep the saved position until it has served. They also mark an old copy that is incomplete already.
- **Test:** `TestFirstSnapshotReplacesNoSavedPosition` in internal/harness/simulation; mutations `marked-disk-keeps-its-directory-id` and `incomplete-snapshot-replaces-the-position`. Both reproductions and their controls pass.
- **Cost:** One more manifest write for each mark, and one more saved position.
- **Failed attempts:** None.
