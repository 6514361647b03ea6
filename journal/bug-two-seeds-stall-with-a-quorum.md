# Two seeds stall with q correct servers

- **ID:** simulator-34, simulator-35. **Promises:** F5. **Status:** open.
- **Found by:** the simulator, in seed 131379030 with `--patches`, and 131528707, at 76b0fd3.
- **Symptom:** The check of progress with q servers fails.
- **Cause:** Not diagnosed.
- **Fix:** None yet.
- **Test:** `TestKnownFailingSeeds` in internal/harness/simulation runs the seed as an expected failure.
- **Cost:** None so far.
- **Failed attempts:** None yet.
