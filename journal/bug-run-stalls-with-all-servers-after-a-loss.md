# A run that loses a group stalls with all servers

- **ID:** simulator-37. **Promises:** the progress guarantees. **Status:** open.
- **Found by:** the simulator, in seed 138388300.
- **Symptom:** The final progress check fails in epoch 10.
- **Cause:** Not diagnosed.
- **Fix:** None.
- **Test:** `TestKnownFailingSeeds` in internal/harness/simulation runs the seed as an expected failure.
- **Cost:** None so far.
- **Failed attempts:** None was made.
