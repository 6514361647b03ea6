# The last checks of release 0.7.0

4e83b03d has the last change of the product. All checks shared one machine of 32 cores, at load averages of up to 220.

## The promises

A model-run tester that had written none of the code recorded requests under faults at that commit, with new seeds.

| Load | Checked | Result |
|---|---|---|
| The library, the gateway and the commands | 77,303 calls | No violation |
| The core, with two liars | 32,383 calls | No violation. 104 calls with a timeout of 10 s failed, and were not examined. |
| The FHIR API beside imports | 5,799 calls | No violation |
| History | 7,736 calls | No violation |
| Random imports | 1,658 lists | [s4final-2](bugs/kept-order-stays-after-a-move.md) |
| Random members of a `Group` | 1,289 searches | No violation |

It also found [s4final-1](bugs/resource-of-a-relative-hides-a-join.md). **It did not cover every promise that a record can show:** not the retention of request IDs, F6, full disks, daemons' wrong clocks, tokens, erasure, restore, `settle`, `recover` or upgrades.
[Other testers](testers-0.7.md) tried most of those on earlier commits.

## The scripts of earlier finds

These runs used the [copies with a changed step](testers-0.7.md#the-scripts-of-06): 15 of 0.6, six of 0.3 and two of 0.4. The others are unchanged.
97 scripts of 0.3, and core-6, ran at 1ff71c24. Only import has changed since.

| Scripts | Pass | Remarks |
|---|---|---|
| 163 of 0.6 | 163 | Nine first failed their set-up, because a shared build lacked their own programs. They passed with their own builds. |
| Their controls | 163 | So did eight. |
| 159 of 0.3 | 159 | `restore-leaves-entry-in-wrong-chart` failed its set-up under load, and passed on idle cores. `catch-up-stall-on-slow-link` passed, but fails in about a third of its runs (s4checks-1). |
| 24 of 0.4 | 24 | |

## The soak failed

The unchanged `soak-conditional.toml` ran at 33c83b9e, whose reads and writes of an unmoved record are those of the release. Its 15,398,615 operations were linearizable, but **23,367 failed**, nearly all as dropped or overloaded, between 256 and 1,025 s. The read p99 was 530 ms.

It had 16 cores of its own, but **they were not quiet:** the other 16 and the disk ran the checks above. Before its first fault, the median read already took 2.7 ms, against 0.8 ms on an idle machine.
So the machine is the probable cause. No whole run on an idle one has confirmed that. There, the first 70 s ran three times for each release, alternately, without a failure:

| | cde44df9 | 4e83b03d |
|---|---|---|
| Read p99 (ms) | 10.4, 13.6, 8.8 | 8.2, 7.0, 5.6 |
| Write p99 (ms) | 110, 181, 155 | 170, 155, 89 |

## The models

The [simulator](simulation-campaigns.md#the-fixes-since-release-060) ran 200,000 seeds before the last fixes of clock readings, and 110,938 after them.
`TestNoSequenceOfFaultsGivesAWrongChart` passed 4,000 seeds from 9100000 at 4e83b03d, where 50,000 were planned.
