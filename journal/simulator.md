# How the simulator checks, and what it found

## The problem

The read and write rules had a randomized model. Catch-up and membership had only been reviewed, and each review had found a flaw.
Their failures need five or six conditions at once: n-q lagging servers, b liars that agree with them, a lost disk, and
holders that the agent cannot reach. Then a read must also happen to ask exactly the wrong x servers.

## Design

| Question | Options | Choice |
|---|---|---|
| What runs | A model; the production code | Production code, down to the log engine on an in-memory file system. A model would not have had the first bug below. |
| The agent's blocking code | Rewrite it as a state machine; goroutines with a fake clock; coroutines | Coroutines (`iter.Pull`), reused within a run. The order of goroutines is not reproducible. |
| History check | Porcupine; version order | Version order. Every result carries its version, so "no result is below one that finished earlier" implies linearizability, and fails at the operation that broke it. |
| When to check | Results only; also the servers' states | Both. See the table below. |
| Faults | All kinds in every seed; a few kinds per seed | A few. Each is enabled in 10% to 50% of the seeds, and counts of cut servers are drawn next to the thresholds. |
| Liars | The behaviors of the test servers; adaptive ones | Both. The adaptive liar forwards each request to the correct member that is furthest behind, or ahead, and calls the answer its own. That one rule lies consistently in reads, listings and summaries. |

The state check is the protocol's invariant: some version at or above the last returned one is excluded by at most n-q correct, active servers.
It runs whenever an operation returns, a Commit is sent, or a server handles an `Activate` or a map.

## First seed that catches each mutation

At commit b8bcd5c, with `maskstore-harness mutate` and `mutate --results-only`. Seeds start at 0. Each figure is one sample of a wide distribution,
and any change to the code draws it again.

| Mutation | With the state check | Results only |
|---|---|---|
| vouch | 4 | 4 |
| exclusion | 2 | 2 |
| query | 61 | 61 |
| write-quorum | 2 | 35 |
| write-back-quorum | 12 | 195 |
| commit-claims | 12 | 110 |
| skip-write-back | 2 | 19 |
| skip-catch-up-write-back | 33 | 165 |
| skip-fsync | 39 | 39 |
| skip-catch-up | 15 | 17 |
| skip-ack-window-in-client | 451 | 9,478 |
| skip-ack-window-in-agent | 445 | 445 |
| catch-up-active-sources | 17 | 17 |
| catch-up-recovering-sources | 17 | 17 |
| catch-up-read-sources | 17 | 17 |
| catch-up-read-recovering-sources | 17 | 17 |
| incomplete-member-is-a-source | 17 | 17 |
| boot-id-is-ignored | 226 | 8,299 |
| map-confirmation-quorum | 725 | 4,879 |
| skipped-epoch-is-ignored | 1,759 | 8,317 |
| incomplete-member-counts-toward-quorum | 4,060 | 13,066 |

The state check saves up to a factor of 37. The right column shows that it is not a private standard: every one of these flaws also gives a wrong answer.
Seed 17 happens to have a lagging server, a liar, an old disk and a wiped one in a group of five.

Two mutations are caught only by their scripted tests. `store-is-acknowledged-under-a-new-map` passed 30,000 seeds, probably because the new member's wait
outlasts the acknowledgement anyway. `map-confirmation-never-expires` was not run on seeds: the request's own timeout leaves it less than a second to do harm.

## What failed at first

**The membership faults were too weak.** The first version cut servers off at random during a change. Three membership mutations then passed 30,000 seeds each,
so the seeds that passed had said little about those rules. A new fault withholds the map from exactly the departing member, the lagging servers, or both.
Two of the three were then caught within 2,400 seeds. The third was caught after two more additions: changes that only add a server and are undone later, and a longer pause between changes.
The clients had also used up their operations before a change was finished.

**The invariant was too strict.** Seeds 9,540 and 20,621 reported n-q+1 correct servers on the old map that lacked an acknowledged write. In both, the
new member was Byzantine and acknowledged before the old group had the map. That is no flaw: a liar outside the old group cannot exclude in it, so the
old group still has only x-1 exclusions. The limit is now n-q plus the liars outside the group.

**A mutation was caught for the wrong reason.** It failed at that same seed 9,540. `mutate` now runs the seed again without the mutation, and accepts only a wrong answer, not a stall or a panic.

**Scripted tests passed without their rule.** Each script that has a matching mutation must fail under it, and two did not. In one, a snapshot taken before a Commit reached the
disk made the summaries differ, so the shortcut under test never ran. In the other, the second agent sat in a 3 s timeout and missed the moment.

## Flaws found

| Flaw | Found by | Outcome |
|---|---|---|
| The agent divided by zero when it stopped during a copy | Seed 232 of the first run | Fixed |
| A server that was only down during a membership change lost its status as a source, which could stop a group for good | 8 of about 2,500 seeds with a change and no lost disk | Fixed; see [membership](membership.md) |
| If a change was redirected before its new member had caught up, the next step could replace another member. Two incomplete members of five never recover from a restart. | 3 of the first 1,000,000 seeds, one of them with no liar and no lost disk | Fixed; `TestAbandonedNewMemberIsNotJoinedByASecond` |
| At b=1 and n=5, a new member, one liar that keeps no data and one restart leave 3 sources where 4 are needed | Seed 13,481 at 9bbee3a | Open, and stated in the guarantees |

The last cannot be fixed by a lower threshold: the three could as well be a liar, a lagging server and an old disk. A sixth member removes it. The simulation counts the
seeds that end this way, and excuses them only if a disk was lost or restored, or a liar kept no data. If the stalled record is one that only a liar
listed (seed 330,112 at a3499c6), the agents first get their whole timeout, and every client operation must have finished.

## Three runs of 1,000,000 seeds

| Commit | Wrong answers | Stalls | Cause |
|---|---|---|---|
| b8bcd5c | 0 | 4 | Three were the redirected change above. In the fourth, the liar lacked one record and not its whole partition, which the exception did not look at. |
| a3499c6 | 0 | 1 | A wiped member and a new one both lacked a record that a liar had invented. The exception looked only at the records that clients use. |
| 2035160 | 0 | 0 | |

So the check's exception was widened twice after a failure, each time to the same condition on another record. It applied to 5,868 seeds of the last run.
The second widening proved too loose, because it also excused stalled client operations, and was tightened after that run. A fourth run of 1,000,000 seeds, with the tightened check at 13e0c75, found no violation.

A seed costs 11 ms of CPU on a loaded machine, against a goal of 5 ms. It has 3,800 events and 10 simulated seconds, since every recovery
contains a 2.2 s wait. The profile is flat, with allocation at 20%, so the runs were left as long as they are.
