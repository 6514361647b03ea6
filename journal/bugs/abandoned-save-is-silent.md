# A command abandoned its save silently, and left a temporary file

- **ID:** transport9-2. **Promises:** L7. **Status:** fixed.
- **Found by:** a model-run tester of the transport's fixes. No release had this bug.
- **Symptom:** With `state.lock` held, or 2.3 s for each fsync, `get --timeout 1s` neither saved a new map nor warned. On the slow disk, each command left another temporary file.
- **Cause:** The [bounded wait for `Close`](command-waits-for-a-locked-state-directory.md) ended before the warnings of `Close`, and the process exited before the rename.
- **Fix:** The command warns when it stops waiting. A save removes the temporary files of the file that it replaces. The cookies have no lock, so theirs must be an hour old.
- **Test:** `TestCloseWithinDeadlineWarnsOnlyAtItsTimeout` in cmd/maskstore, `TestSaveRemovesTheTemporaryFileOfAnInterruptedSave` in internal/cluster and `TestRemoveTemporaryFilesKeepsFilesBelowMinAge` in internal/atomicfile. In both reproductions all four commands warn, and at most one file remains.
- **Cost:** Each write lists the state directory. The abandoned save is still lost.
- **Failed attempts:** None.
