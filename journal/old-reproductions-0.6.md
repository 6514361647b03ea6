# The reproductions of earlier bugs, run on release 0.6.0

Model-run testers left 159 scripts that each showed a bug of release 0.3.0, and 27 for release 0.4.0. The scripts run unchanged programs as separate processes, and are not part of this repository.
The first set had not run since the write protocol, import, repair and the gateway were redesigned. A model-run tester ran both sets again.
No script showed a lost write or a wrong answer. One showed a regression in availability, which is fixed. That tester wrote its fix, and no other product code.

## Results

The runs shared five or six cores with other work.

| Scripts | Commit | Pass | Show their bug | Set-up fails |
|---|---|---|---|---|
| 159 of 0.3.0, unchanged | 1ac34b08 and the commits of the next minutes | 84 | 6 | 69 |
| The same, adapted | 6d8abd5c | 156 | 0 | 3 |
| 64 of those again: import, the network, and two others | 0456144b | 63 | 0 | 1 |
| 24 of 0.4.0, as adapted earlier | 0456144b | 24 | 0 | 0 |
| `region-cut`, `region-cut-readiness` and `gateway-disk`, with request IDs | 0456144b | 3 | 0 | 0 |

Commit 0456144b has three small fixes after 6d8abd5c: in import, in the client's transport and in investigations. The other 95 scripts were not repeated on it. A run at 7f08a8f8 was stopped when the product changed: 65 scripts had passed, and one with a removed mechanism had failed its set-up.

With 15 of 60 sites cut off, 1.0% to 2.5% of the reads failed, against a limit of 5%; about 1% of the records have no read quorum then. The gateway stayed ready in all 20 cuts, and used at most 368 of its 512 MiB while its disk stalled.

## The classes of the 159 scripts

| Class | Count | Scripts |
|---|---|---|
| Passed unchanged, and passes in the adapted copy | 83 | |
| Passes once adapted | 73 | They include the six that reported a bug when unchanged. One of those got 428 for a PUT without a request ID, and in five, import refused an export that named no period. |
| Regression, fixed | 1 | `writes-time-out-after-latency-rise` |
| Tests a mechanism that is gone | 2 | `restore-during-upgrade-loses-imported-entries` needs programs of 0.2.0 and of this release in one cluster. `site-revocation-skipped-after-admin-restore` needs a revoked site to be certified again. The product refuses both, so their set-up fails. |
| Known issue, or limit of the fault model | 0 | |

The third failed set-up at 6d8abd5c was `repeated-create-applies-twice`. It cancels a write after 60 to 260 ms to get an unknown outcome, but a ballot had ended by then in all 400 attempts. It had passed twice on a busier machine.
With a cancellation after 20 to 60 ms, it passed in three of three runs, and on 0456144b. It counts among the 73.

## The regression

At a round trip of 250 ms, a gateway that only wrote failed a tenth of ten callers' PUTs. Release 0.4.0 failed none. [The bug's file](bugs/client-that-only-writes-never-measures-its-route.md) has the cause and the fix, which is commit 66aa0aec.
At 6d8abd5c, all 1,158 PUTs of the script succeeded.

Two observations remain:

- At a round trip of 1.5 s, 10 of 54 such PUTs still failed, all in the first 10 s after the rise. Release 0.4.0 failed 30 of 57. Each figure is from one run. Its ID is latency-rise.
- A Prepare still gives no sample to the estimate from which a client times its repetitions. In the simulator, a client that only writes with request IDs sends 65 packets for a write at 250 ms, and 58 without that delay. Plain writes take 40 in both cases.

## What was adapted

A script's expected result stayed as it was. Only these steps changed:

| Intended change | Adaptation |
|---|---|
| HTTP writes need a request ID. | Each write sends a new one. |
| An import must name its period. | An import without one passes `--allow-gap`. |
| Reads of an incomplete list fail. | The helpers that list entries ask for incomplete lists, so they still see a wrong entry. |
| Conflict reasons were renamed, identities need a confirmation, and `--take-source` replaces only Bundles. | Five scripts follow the manual's new steps and names. |
| Clients compress JSON values. | Scripts that drop a Store by its size pad the value with random digits instead of spaces. |
| A ballot takes two round trips, and sends its value once. | Four scripts interrupt the write at the corresponding step. `failed-conditional-delete-applies-minutes-later` needed a new trigger, which drops packets. |
| `recover` suspends partitions, and a restore can open a conflict. | Scripts pass `--accept-data-loss`, read only after the restore, or accept exit code 6 in their set-up. |
| Revocations of IDs and sites are permanent. | Scripts revoke by serial, or readmit a site under a new name. |
| A client's bundle needs answers from the servers. | Two scripts start the cluster first. |
| The audit log has segment files. | Scripts configure and read those. |
| Programs before 0.5.0 cannot connect. | Three scripts upgrade all hosts at once, and run `cluster finish-upgrade`. |

The 28 scripts whose own steps changed also pass without their trigger.

## Limits of this check

- **An unchanged script's pass can mean nothing.** At least four of the 84 had missed their trigger, because a PUT got 428, a compressed value passed a filter, or a setting had another name. They pass with the trigger restored.
- Many scripts accept a refusal as a correct outcome. In `undo-after-restore-leaves-wrong-entries`, for example, undo refuses in every attempt, as [the manual](../docs/import-conflicts.md#undo) says.
- The adapted scripts were not run against release 0.3.0, which lacks some of their flags. No second tester has reviewed the adaptations.
