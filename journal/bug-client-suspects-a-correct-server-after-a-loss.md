# A client suspects a correct server in a run that loses a group

- **ID:** simulator-36. **Promises:** A9. **Status:** open.
- **Found by:** the simulator, in seed 138017500 with `--patches`.
- **Symptom:** A client suspects a correct server of forgery.
- **Cause:** Not diagnosed. The same symptom in [an earlier seed](bug-replaced-segment-keeps-a-dropped-version.md) led to a wrong answer.
- **Fix:** None.
- **Test:** `TestKnownFailingSeeds` in internal/harness/simulation runs the seed as an expected failure.
- **Cost:** None so far.
- **Failed attempts:** None was made.
