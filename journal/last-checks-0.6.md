# The last checks of release 0.6.0

The product was frozen at c9d4140b. Four fixes followed:

| Commit | Fix | Code |
|---|---|---|
| b964405d | An investigation reports a client ID that was never issued. | Administrator's commands |
| eaba1f19 | [A kept Medication alternated.](bugs/kept-medication-alternates.md) | Import |
| 0456144b | Prompt answers from near members looked like a queue, and delayed the checks behind a new firewall. | Client transport |
| cfa4ae77 | [A restore during a killed swap mixed two persons.](bugs/restore-during-a-killed-swap-mixes-two-persons.md) | Restore |

Neither the soak nor the simulator runs import or restore, so both ran on 0456144b.
The [reproductions of earlier bugs](old-reproductions-0.6.md), the [earlier outages](outages-of-0.4.0.md) and the [trial of the manual](manual-trial.md) have their own entries.

## The first CI run of the frozen code failed

It shared the machine with other checks, at a load average above 250.

| Failure | Cause |
|---|---|
| `TestFirewallThatFollowsAnOutageIsStillFound` | The bug that 0456144b fixes. The test is unchanged. |
| The renewal of a prescription by both FHIR libraries | The test expected the reference that the API [now refuses](bugs/import-changes-the-drug-of-a-created-prescription.md). It now expects the refusal, and renews with a contained Medication. |
| Seven tests of `internal/harness/runner` had 5 to 257 failed operations, and no violation. | All ran in the same half minute. This is [KB41](bugs/tests-fail-under-cpu-starvation.md). |
| Import's tests under the race detector exceeded 15 minutes. | They had about one core. |

The second run, at 9bfc9f94, passed with those tests unchanged. Import's tests took 603 s under the race detector beside a campaign, so that step now omits `TestBindingHistories`, which has run before it.

## The soak failed

The unchanged `soak-conditional.toml` ran for 30 minutes on 16 cores of its own. Its 15,441,203 operations were linearizable, but [one write timed out](bugs/write-of-the-soak-times-out.md), and it allows none.
The read p99 was 18 ms. A wiped server was active after at most 7.7 s, in 40 cases. An earlier run at 6d8abd5c was stopped after five minutes, because the product had changed.

## 511,000 seeds, not a million

| Commit | Seeds | Reports |
|---|---|---|
| 6d8abd5c, before the last fix of the transport | 192,000 from 600,000,000 | None |
| 0456144b | 511,000 from 610,000,000 | Four stalls, and two violations that are faults of the checker |

A tenth of the seeds had `--patches`, and a fortieth each `--large-changes` and `--small-tables`. The machine had no time for the rest.

| Seed | Report | Finding |
|---|---|---|
| 610215971 with `--patches`, 610234984 | No progress | [simulator-42](bugs/writers-preempt-each-other-for-a-minute.md) |
| 610283322 | No progress | A Store of 131,073 bytes is repeated while its connections close. It resembles hot-2, and is not diagnosed. |
| 610420042 with `--small-tables` | No progress | Not diagnosed |
| 610231150 | Not linearizable | [checker-1](bugs/checker-omits-a-recovered-attempt.md) |
| 610307467 | Repeated request | [checker-2](bugs/checker-misses-an-expiry-at-counter-zero.md) |

## Other checks

- After the last fix of restore, 6,000 new seeds of `TestNoInterruptedCommandMixesTwoPersons` pass. The last mix had taken about 5,000 seeds, so that does not show that none remains.
- The [independent check](independent-check-0.6-final.md) found no violation, and lists its open leads.
- `go test -short ./...` took 70 s on 18 cores at a load average above 100. It was not timed on an idle machine.
