# A needless `recover` leaves a register undecided

- **ID:** simulator-32. **Promises:** F5. **Status:** open.
- **Found by:** the simulator, in seed 131251628 with `--patches` at 76b0fd3.
- **Symptom:** With one liar and one old disk, all five correct members stay incomplete for a register, although they have the same committed version. A conditional write stalls.
- **Cause:** Not established, nor whether `settle` ends the stall.
- **Fix:** None yet.
- **Test:** `TestKnownFailingSeeds` in internal/harness/simulation runs the seed as an expected failure.
- **Cost:** None so far.
- **Failed attempts:** None yet.
