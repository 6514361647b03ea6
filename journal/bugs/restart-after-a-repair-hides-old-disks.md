# A restart after read errors hid old disks from the agent

- **ID:** storage5-4. **Promises:** B3, A1. **Status:** fixed.
- **Found by:** a model-run tester of storage.
- **Symptom:** Eight servers started from snapshots with 3 s of read errors, and restarted before the agent started. Reads returned an overwritten value.
- **Cause:** A start with a damaged or unreadable last segment adds a segment, which is ahead of the saved position. The fix of [core4-2](read-errors-hide-old-disks.md) kept the earlier position only until the first readable opening.
- **Fix:** The metadata keeps the position from before any such repair until an activation. The server reports it beside that of its opening, so an agent that has accepted it does not take a later restart for an old disk.
- **Test:** `TestRestartsAfterARepairHideNoOldDisk` in internal/harness/simulation; mutations `restart-forgets-the-position-before-a-repair` and `accepted-position-before-a-repair-is-old`. The reproduction and its control pass.
- **Cost:** 24 bytes in a Status reply of revision 4, and one manifest write at the first activation after a repair.
- **Failed attempts:** None.
