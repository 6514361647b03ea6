# A paused client completes a store that a recovery then lacks

- **ID:** simulator-22. **Promises:** T7. **Status:** open.
- **Found by:** the simulator, in seed 131030200 with `--patches` at 76b0fd3.
- **Symptom:** A store to a conditional write's register completed in epoch 1, 20 s after five disks were lost. After `recover`, two active servers excluded it.
- **Cause:** Not diagnosed. The product or the checker may be wrong.
- **Fix:** None yet.
- **Test:** `TestKnownFailingSeeds` in internal/harness/simulation runs the seed as an expected failure.
- **Cost:** None so far.
- **Failed attempts:** None yet.
