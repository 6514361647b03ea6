# Intact volumes counted as old in every partition after one start without them

- **ID:** core4-3. **Promises:** A1, F5. **Status:** fixed.
- **Found by:** a model-run tester of the core.
- **Symptom:** Eleven of 20 servers ran for 10 s on empty directories, and then on their volumes again. Half of the records needed `recover`.
- **Cause:** The fix of [storage2-3](bug-empty-start-hides-old-disks.md) took a directory for replaced as a whole once its replacement had one active partition.
- **Fix:** The agent saves the partitions that the replacement has not served. If the directory returns at its saved position, the mark leaves those `recovering`.
- **Test:** `TestReturnedDirectoryIsOldOnlyWhereItsReplacementHasServed` in internal/harness/simulation; mutations `served-partition-stays-current` and `snapshot-of-a-replaced-directory-is-current`. The reproduction and its control pass.
- **Cost:** At most one Summarize every 5 s during a refill. An agent that has not checked the last activation still marks the whole directory, which is safe but can need `recover`.
- **Failed attempts:** None.
