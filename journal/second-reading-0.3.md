# A second reading of the safety-relevant changes since 0.2.0

A model instance that had written none of the code read these changes, and tried to break them with tests and seeds.
Its [verdicts on the changed fault tests](changed-fault-tests.md#changes-since-release-020) are separate.

## Faults

| Fault | Evidence | Result |
|---|---|---|
| A revoked server kept receiving Stores on an open TLS connection as long as it withheld its replies. 0.2.0 closed the connection; the redesign checked only replies. | `TestRevokedServerGetsNoRequestOnAnOpenConnection` failed. | Each request is checked too. |
| The gateway refused an operation if a rotation renamed the audit log between its opening and the sync of its name. No entry was lost. | `TestRotationUnderTwoWritersLosesNoEntry` failed once in 364 runs. The test was right. | The rename is accepted. 0 of 1,190 runs failed. |
| After an exchange of maps, a job recorded its timer as inactive, so the timer outlived it and fired for the next user of the pooled execution. A real client only gets an early tick, but in a campaign that user is another seed. | One panic in 12,000 seeds that its seed did not reproduce; then 9 data races and a hang under the race detector | The job now advances without touching its timer. 150 of those seeds then had no race. |
| A simulated server never noticed that its disk had space again, because it ran maintenance only after a write. A real one runs it all the time. | One stall in 10,000 seeds, in which a server refused `settle`'s Store 60 s after the faults | The simulator runs maintenance when it returns the space. Nobody else has checked that change. |

## Writers of 0.2.0 against the new fences

| Method | Result |
|---|---|
| `TestSettleMovesARecordUnderWritersOfTwoReleases`: the released gateway and new clients append to one list. Each round leaves a killed `settle`'s fence, and runs the real command. Every second round pauses the gateway throughout. | 72 rounds: no acknowledged entry lost, none twice, and no refused one present. 58 outcomes were unknown. |
| A copy of the simulator with the proposer of 10a8415: the scripts of `settle`, `recover` and fences | All pass. |
| The same, with an undecided register in 90% of the seeds instead of 4% | 14,000 seeds and 6,774 fences: no wrong answer, and two stalls |
| The current proposer, with the same bias | 12,000 seeds and 5,827 fences: no wrong answer, one stall and the panic above |

One stall is the simulated disk above. The other two had a slow link of the production transport. In one, a frozen clock hid the duration of ballots, for both proposers.
In the other, two writes behind 2 Mbit/s and a queue of 16 KB timed out for two minutes. I did not find its cause, and its seed passes on later code, whose draws differ.

## The remaining cases of `settle`

| Case | Within the fault model? | Manual |
|---|---|---|
| The choice for an undecided record replaces a concurrent write. | An undecided record takes more than b faults at the default size. The result is linearizable, as the administrator's blind write. | `recovery.md` had it. The runbook now says not to start a silent member meanwhile. |
| A killed `settle` leaves conditional writes refused. | It needs an undecided register, so the same holds. No answer is wrong, and the error names the command. `status` does not show it. | Stated in `conditional-writes.md` and the runbook |
| A decided writer pauses across a `settle` that sees at most b copies of its log. | No: it needs lost disks on top of silent members. | The manual promised `ErrOutcomeUnknown`. It now says that the call succeeds. |

## Read without finding a fault

| Code | What I checked |
|---|---|
| The map's confirmation | Distinct sites, one map, dating from the oldest request, a suspend, and failed polls. Nine new tests catch each of eight mutations that I tried. |
| A map that is saved later | A saved confirmation never vouches for an older map, and a save replaces no other process's map. Four new tests. |
| The suspended map | No activation under it; late acknowledgements from the forked group; a server that skips it. By reading only. |
| The version text, `checkExpiredBase`, `sentinel` | By reading only |
| Datagrams | Fragments that skip the hash have one content ID and one capacity, so they fit. An Exchange has the client's role. A moved cookie keeps its key's expiry. Resumed sessions check revocation. By reading only. |

## Left

- A poll moves to TLS only within 250 ms. With a longer timeout, a list above the reply limit arrives only once the confirmation expires, which takes up to 24 hours.
- After a site is revoked, `IsRevoked` normalizes two site names for each request and reply. I did not measure that.
- A chain fence counts its dropped entries by the wall clock. `guarantees.md` already assumes that the administrator's clock does not go back past an earlier `settle`.
