# A masked old disk lowered the saved position

- **ID:** recovery8-1. **Promises:** B3, A1. **Status:** fixed.
- **Found by:** a model-run tester of recovery.
- **Symptom:** Eight servers started from snapshots one at a time, and caught up. After a write their former directories returned together, and reads were stale.
- **Cause:** A single old disk kept its directory ID, and the agent saved its lower position. Its former directory was not behind that.
- **Fix:** An old disk takes a new directory ID before the agent saves its position, and keeps its states. This replaces the mark of incomplete copies.
- **Test:** `TestMaskedOldDiskHidesNoLaterOldDisk` in internal/harness/simulation; mutation `masked-disk-keeps-its-directory-id`.
- **Cost:** An optional field in a Status request, and one manifest write. A crash between its two renames makes the server incomplete.
- **Failed attempts:** None.
