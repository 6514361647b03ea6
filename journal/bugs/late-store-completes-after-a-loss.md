# A paused client completes a store that a recovery then lacks

- **ID:** simulator-22. **Promises:** T7. **Status:** fixed for a server that has received the recovery's map; otherwise open.
- **Found by:** the simulator, in seed 131030200 with `--patches` at 76b0fd3.
- **Symptom:** A store to a conditional write's register completed in epoch 1, 20 s after five disks were lost. After `recover`, two active servers excluded it.
- **Cause:** The client had four of five acknowledgements when its clock stopped and the disks were lost. The fifth came from a server that `recover` had ignored, and whose sync had ended after the loss. That server had refused the recovery's map, but still answered clients in epoch 1.
- **Fix:** A server that has refused a map for its minimum epoch answers no client, and counts as recovering for a writer that uses `admin.toml`, which a model-run tester of the core found missing. The seed passes. An acknowledgement from before that refusal still counts.
- **Test:** `TestServerThatKnowsOfAMissedRecoveryCompletesNoWrite` and `TestServerThatKnowsOfAMissedRecoveryCompletesNoWriteOfTheAdministrator` in internal/harness/simulation, and the mutation `refusing-server-answers-clients`. `TestIgnoredServerCompletesNoWriteAfterALoss` is the expected failure.
- **Cost:** None. A write quorum gets the recovery's map, so no operation could finish under the old one.
- **Failed attempts:** A checker that counted the ignored server's later copy was [judged weaker](../changed-fault-tests.md), and undone.
  A round that confirms the q acknowledgements made the seed and the expected failure pass, and was discarded. A blind write took three round trips, which breaks C7.
  With the clock stopped during that round instead, the write still succeeded after `recover`, and the next read found no record.

## Why the rest has no fix

Take three runs of one blind write. In each, q-1 servers acknowledge the Store, and the writer's clock then stops. The q-th acknowledgement, from server S, waits at its host until the clock runs again.

| Run | During the pause | The checker requires |
|---|---|---|
| 1 | S stores the value, and no disk is lost. | Success; C7 allows no third round trip |
| 2 | S stores the value. All other disks are then lost, and `recover` ignores S, which it cannot reach. | Nothing: T6 allows the loss (`TestWriteAtAQuorumBeforeALossPrecedesIt`) |
| 3 | As in run 2, but S stores the value just after the loss, before `recover` starts. | No success |

1. S has heard nothing of the loss when it replies, so it sends the same reply in each run. A lease would not have expired, because the interval can be arbitrarily short.
2. The writer has the same replies and the same clock readings in each run. It succeeds in run 1 without another message, and so it does in run 3.
3. `recover` reaches no copy and no client, and the pause can outlast any wait. So it can neither keep the write nor stop the writer.

Only a third round trip separates run 3 from run 1. It would not remove the symptom: with any number of rounds, the pause can begin once the last replies are sent, and that is run 2.
Clients and the administrator get the same results in runs 2 and 3.
