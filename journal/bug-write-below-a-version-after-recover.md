# A write after `recover` gets a version below an acknowledged one

- **ID:** simulator-21. **Promises:** T6. **Status:** open.
- **Found by:** the simulator, in seed 131099975 with `--patches` at 76b0fd3.
- **Symptom:** A write got counter 2, although the checker expected a version with counter 5 to survive.
- **Cause:** Not diagnosed. A holder of that version lost its disk while `recover` ran, and the checker did not count the version as lost.
- **Fix:** None yet.
- **Test:** `TestKnownFailingSeeds` in internal/harness/simulation runs the seed as an expected failure.
- **Cost:** None so far.
- **Failed attempts:** None yet.
