# A paused client completes a store that a recovery then lacks

- **ID:** simulator-22. **Promises:** none broken. **Status:** fixed in the checker.
- **Found by:** the simulator, in seed 131030200 with `--patches` at 76b0fd3.
- **Symptom:** A store to a conditional write's register completed in epoch 1, 20 s after five disks were lost. After `recover`, two active servers excluded it.
- **Cause:** The client had four of five acknowledgements when its clock stopped and the disks were lost. The fifth came 1.5 s of its own time later, from a server that `recover` had ignored and that still ran in epoch 1. That server's sync had ended after the loss, and the checker accepted a late result only if a write quorum held it before the loss.
- **Fix:** The checker also counts the later copy of an ignored server that still has a map from before the recovery. Its other conditions are unchanged. A write quorum did store the version, and the promises cover it only while a correct server that takes part in the recovery holds it. Clients and the administrator see the same messages as in a run in which that sync ends before the loss and its reply is dropped, which the checker already accepted.
- **Test:** `TestWriteThatAnIgnoredServerCompletesPrecedesTheLoss` and `TestCheckerAcceptsALateResultOnlyFromAWriteQuorum` in internal/harness/simulation.
- **Cost:** None.
- **Failed attempts:** None. A further round in every write would not prevent the outcome, because the clock can stop after that round too.
