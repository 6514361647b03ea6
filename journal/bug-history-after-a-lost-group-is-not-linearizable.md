# A history with a lost group is not linearizable

- **ID:** simulator-20. **Promises:** F1. **Status:** open.
- **Found by:** the simulator, in seed 131204700 at 76b0fd3.
- **Symptom:** The checker finds no linearization of one record. The seed loses most disks of a group.
- **Cause:** Not diagnosed. The product or the checker may be wrong.
- **Fix:** None yet.
- **Test:** `TestKnownFailingSeeds` in internal/harness/simulation runs the seed as an expected failure.
- **Cost:** None so far.
- **Failed attempts:** None yet.
