# Two old disks with undecided records never caught up

- **ID:** seed 687 of the simulator. **Promises:** F5, A1. **Status:** fixed.
- **Found by:** the simulator, after the detection of old disks was added.
- **Symptom:** Two members stayed incomplete with all their data, and took a new boot ID at every poll.
- **Cause:** An agent marks an old disk incomplete while it reports recovering partitions or undecided records. The mark kept the undecided records, so each poll repeated it and canceled the catch-up.
- **Fix:** A partition that is marked incomplete forgets its undecided records, as it already did at a restart.
- **Test:** `TestOldDisksWithUndecidedRecordsCatchUp` in internal/harness/simulation.
- **Cost:** None known.
- **Failed attempts:** None.
