# A needless `recover` leaves a register undecided

- **ID:** simulator-32. **Promises:** F5. **Status:** open.
- **Found by:** the simulator, in seed 131251628 with `--patches` at 76b0fd3.
- **Symptom:** With one liar and one old disk, all five correct members stay incomplete for a register, although they have the same committed version. A conditional write stalls.
- **Cause:** From the trace and the code: a server lists a record as incomplete if it has more pending versions than a listing holds, which is one in this seed. `recover` takes four such active members for members without data, so too few sources exclude the liar's forgery. It suspends the partition and makes the register incomplete on every member, which leaves an agent no source. In diagnostic builds, the stall outlasts 300 s, and one `settle` ends it. The checker forbids `settle` with so few faults.
- **Fix:** None yet.
- **Test:** `TestKnownFailingSeeds` in internal/harness/simulation runs the seed as an expected failure.
- **Cost:** None so far.
- **Failed attempts:** None yet.
