# A `settle` ended the reads of all records while disks were full

- **ID:** core2-5. **Promises:** T1. **Status:** fixed.
- **Found by:** a model-run tester of the fixes of `settle` and `recover`.
- **Symptom:** Six servers could not save the new map, and the others refused the old one.
- **Cause:** The command signed without asking whether servers had room.
- **Fix:** `settle`, `recover` and `restore` sign only if a write quorum of every group reports a working disk with free space.
- **Test:** `TestSettleSignsNoMapThatFullDisksCannotStore` in internal/harness/simulation; mutation `settle-signs-for-full-disks`. The find's reproduction and its control pass.
- **Cost:** One more round of requests for each epoch.
- **Failed attempts:** None.
