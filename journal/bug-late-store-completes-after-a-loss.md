# A paused client completes a store that a recovery then lacks

- **ID:** simulator-22. **Promises:** T7. **Status:** open.
- **Found by:** the simulator, in seed 131030200 with `--patches` at 76b0fd3.
- **Symptom:** A store to a conditional write's register completed in epoch 1, 20 s after five disks were lost. After `recover`, two active servers excluded it.
- **Cause:** The client had four of five acknowledgements when its clock stopped and the disks were lost. The fifth came 1.5 s of its own time later, from a server that `recover` had ignored and that still ran in epoch 1. That server's sync had ended after the loss, and the checker accepted a late result only if a write quorum held it before the loss.
- **Fix:** None. The promises may allow this run: clients and the administrator see the same messages as in an accepted one, in which that sync ends before the loss and its reply is dropped.
- **Test:** `TestKnownFailingSeeds` in internal/harness/simulation runs the seed as an expected failure.
- **Cost:** None so far.
- **Failed attempts:** A checker that counted the ignored server's later copy was [judged weaker](changed-fault-tests.md), and undone. A further round in every write would not prevent the outcome, because the clock can stop after that round too.
