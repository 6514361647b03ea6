# Old disks went undetected after a start with empty ones

- **ID:** storage2-3. **Promises:** A1, B3. **Status:** fixed.
- **Found by:** a model-run tester of the storage fixes.
- **Symptom:** Six servers started empty and were then restored from snapshots. Every read was stale.
- **Cause:** The agent saved the empty directory's position, and ignored a position of another directory, as [KB9](old-disks-serve-old-data.md)'s design said.
- **Fix:** A directory replaces the saved one only once it has served. The agent remembers the replaced directory, which counts as old if it returns.
- **Test:** `TestStartWithEmptyDisksHidesNoOldDisk` and `TestReplacedDisksThatReturnAreOld` in internal/harness/simulation; two mutations.
- **Cost:** One saved position for each replaced disk.
- **Failed attempts:** Taking every other directory of a recovering server for old also caught new disks that the agent had not yet seen active, which stalled 3 of 30,000 seeds (`TestNewDisksThatAnAgentHasNotSeenServeAreNotOld`).
