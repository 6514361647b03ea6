# The campaigns of 0.2.0

Each campaign used new seeds, because any change to the code shifts their schedules.

| Commit | Seeds | Violations |
|---|---|---|
| About 9f99896 | 1,000,000 | 7; see [expiring evidence](expiring-evidence.md) |
| 674f3a7 | 2,004,000 from 10,000,000 | 4, below |
| c6129a0 | 2,004,000 from 20,000,000 | 0 |

At two violations in a million before, one clean campaign does not show that none remains.

| Seed | Report | Cause | Change |
|---|---|---|---|
| 10254600 | A stable version was lost | Product, past the fault model. `recover` blamed correct servers for a map change, and advised ignoring them. One held the last copy. | It reports the map change, and advises `--ignore` only for a server that gave no listing. |
| 10813351 | No progress | Product. Six undecidable records took 10 s each, in series, before their partition was activated. | A read gets 1.5 s while its partition waits. A decided record is activated at once. |
| 10623865 | No progress | Simulator. Its link ignored `Abort`, with which the client ends a silent connection. | It fails the outstanding requests. |
| 10940402 | Not linearizable | Checker. It dated a write of unknown outcome from the end of its Query. With the time of the call, the same history is linearizable. | It uses the time of the call. |

## With the stricter administrator and history

These ran after [the new rules of `settle`](settle-and-auxiliary-registers.md).

| Code | Seeds | Violations |
|---|---|---|
| Before 4b60967 | 20,000 from 30,000,000 | 4. Three were faults of the new model of a settlement, and in one `settle` asked for a key that no simulated user had. See [the changed tests](changed-fault-tests.md). |
| About 4b60967 | 60,000 from 30,020,000, and 100,000 from 30,100,000 | 0 |
| 9d8c94e, with a forged register and conditional writes in every seed | 6,000 from 40,000,000, with 2,020 choices and 4,414 fences | 0 |
| 2a48798 | 60,000 from 30,300,000 | 0 |

At 2a48798 `mutate` caught all 149 mutations: 59 by a seed, the latest being 18,578, and 90 by their tests alone.
Before that commit, a search of eight minutes found no seed for `index-confirms-no-batch`, which needs two unnoticed losses at once. A new fault zeroes the ends of n-q logs together, and seed 10,455 catches it.

## With the production transport and patches

At e80b62b, three campaigns of 1,000,000 seeds ran from 30,000,000: one by default, one with `--transport production`, and one with `--patches`.
They found no wrong answer, and **nine stalls**. All nine used the production transport.

| Seeds | Cause | Change |
|---|---|---|
| 30582039, 31090752, 31383944 | Product. Four silent members took every token for checks, so a correct one behind a firewall, or with a lost cookie key, was never dialed. | The limit applies only while no member answers. |
| 30650676 | Product. A route left the dialer's queue after 5 s although it held a large Store, which then waited out its 33 s. | It stays while it holds a request. |
| 31654707 | Product. A write had acknowledgements from every correct member that knew the new map, and retried only a liar and a retired server. | A stalled write asks the members that have answered again. |
| 32617716 | Product. On a slow link the renewal of its acknowledgements expired too, and the write sent 128 KiB again to members that had committed a higher version. | It renews those without the value. |
| 31537821 | Product. After slow ballots a proposer slept 18.6 s, although its competitor had finished after 0.2 s. | It reads the record every 6 s. |
| 31931447 | Simulator. A liar put 4.3 MB into a link of 2 Mbit/s at once. | The connection has a receive window, and the client's limit on floods. |
| 31090818 | Product, and at first blamed on the simulator. Transfers that need 29 s at 2 Mbit/s did not end in 60. | See [large values on slow links](large-values-on-slow-links.md). |

The same three campaigns then ran with new seeds after each round of fixes. None found a wrong answer.

| Code | From | Violations |
|---|---|---|
| f440af6 | 50,000,000 | 50539104, a stall. A past round trip plus a past disk time exceeded a request's timeout, so its server was never checked. An unanswered request now voids those estimates. |
| 5c901fa | 60,000,000 | 60632560, a stall: `settle` ignored a slot that only the accepted register had. Fixed. **62894778, with `--patches`: an agent accuses a correct new member after a `recover`.** |
| 2b28a0a | 70,000,000 | **70429355: a membership change blames a correct new member during a `recover`.** |

Each campaign still finds about one new fault in a million seeds. At 2b28a0a `mutate` caught 181 of 182 mutations, 70 by a seed and 111 by their tests alone.
In the script of `marked-version-counts-in-a-fetch`, an agent's repair had come to hide the flaw. The script now refuses that repair, and catches it.

Before these campaigns, a pooled execution's timer could fire in another seed. Two stalls of that time, 103709 and 130883 with `--patches`, did not reproduce, and that is their probable cause.

## The same seeds, with the restored progress check

Both false accusations [are fixed](copy-ahead-after-recovery.md), and links keep their 2 Mbit/s. From here on the ranges stayed the same: 70,000,000 by default,
71,000,000 with `--transport production`, and 72,000,000 with `--patches`. None of these campaigns found a wrong answer.

| Code | Seeds | Violations |
|---|---|---|
| 6fcb828, then 441b048 | 972,000 of all three | 0 |
| 8249a12 | 1,054,000 by default and with patches | 72440153: after `recover`, `settle` [activated a lost record as absent](settle-and-auxiliary-registers.md#further-cases), and later fenced a register below a stable promise. Fixed. |
| d6d6c17 | 2,985,000 of all three | Five stalls, each with [large values at 2 Mbit/s](large-values-on-slow-links.md#what-the-campaign-found). Fixed. |
| f74c9fb | 1,000,000 by default, and 1,000,000 with patches | 0 |
| f74c9fb | Of the production range, only the seeds with large values at 2 Mbit/s | **71866281, a stall of that kind. Open.** |
| f74c9fb | 392,000 from 73,000,000 with `--patches --transport messages`, a new range without the narrowed firewall fault | **73354086, a stall at n=5. Open, and not diagnosed.** |

At f74c9fb `mutate` caught 188 of 189 mutations. The other one's pattern no longer matched the code; with that corrected it is caught, and so is one more that came with it.

## Left

- A correct server that restarts during `recover` is still named as blocking, because a liar can claim a restart. Ignoring it can lose its copies.
- The simulated administrator ignores any server that fails twice, which is more than the command advises. A link's backlog can outlast the faults. Either may fail a future seed.
- From reading the code: replies in datagrams may keep a dead connection from counting as silent, so that a large Store waits for its whole timeout.

## Seeds that lose a group

Every 25th seed loses a group. Five of these failures were errors of the checker.

| Seed | Commit | Violation | Cause and correction |
|---|---|---|---|
| 110223025 | b1be401, without its cap on pauses | No progress | A call stayed paused until the end of the progress check. Such a call now has its own deadline. |
| 110316850 | 4b76787 | A server refused the map | It had stopped on a full disk, which no longer counts as a refusal. |
| 110378975 | 4b76787 | No progress | The checker forbade a second `recover`, although an old disk had missed the first one and was incomplete, beside a lost one. An old disk that has missed a recovery now counts as lost. |
| 110320900, 110335675 | 4b76787 | A stable version was excluded | A read had its replies before every correct disk was lost, and its clock then stood still until after `recover`. It returned a version that was current during the call. That version now counts as lost, and the history must place it before the loss. The checker requires that it was stable or at a write quorum during the call, and that the clock has since stopped and run for less than 10 s. |
| 115029450, 115029850, 115128350 | Before 8b139c2 | A server refused the map; no progress | Two faults of [the rule for unread copies](bugs/silent-returned-disks-are-erased.md), fixed in the server. |
| 121155325 with `--patches` | 8a8e6f4 | A stable version was excluded | A write had q acknowledgements from before the loss, and its clock stood still until after `recover`. One member had returned to a snapshot after its acknowledgement, so no q held the version at once. The protocol counts that acknowledgement until the member's catch-up, and now the checker does too. |

## Ballots as the default

All three campaigns used `--ballots by-seed`, and seeds from 300,000,000, 301,000,000 and 302,000,000 on. None found a wrong answer. One shared core ran about 22 seeds a second.

| Source | Seeds | Stalls |
|---|---|---|
| fd11d57 | 114,000 | 3 |
| With [reservations](bugs/writers-starve-a-catch-up.md) | 46,000 | 0 |
| With steady writers in every seed that has ballots from its start | 82,000 | 34 |

- In seed 301016443, most members stayed undecided beside waiting writers, as in ballots-lead-1.
- In seed 301023300, a server lied during `recover`, and then restarted as a correct one with a dropped version. It refused each Install for its lower ETag. A `recovering` record now accepts that Install.
  That gives a breached agent nothing, because it could already mark the disk as old first.
- In seed 300018215, three writers at a long round trip got no ballot beside a silent member, because the members' rounds kept differing. It passes at later commits, but no fix is known to be the reason.

The progress checks start no new writes, which is why they rarely showed ballots-lead-1. `--steady-writers` adds five a second, each with a timeout of 2 s. We examined the first 17 of its stalls.
Fifteen have pending lists of one or two versions, and hundreds of Stores that were refused as overloaded (simulator-41). The product's limit is 65,536 versions or 256 MiB.
In the two traces that we read, the next writer's Prepare arrived before the refused Store was repeated. A fix could repeat it at once, or exempt a version that repeats a pending ETag.
The other two, 301065685 and 301067636, have the default limit and round trips of up to 150 ms. Some writes succeed in both, and the load may simply exceed the record's capacity. They are not diagnosed.

## After the deletion of the old write protocol

Every write of these seeds runs in ballots. Every seventh seed starts with the data of release 0.4.0.

| Source | Seeds | Failures |
|---|---|---|
| 52fad041, which still has both protocols, with `--ballots by-seed` | 70,000 from 400,000,000 | 0 |
| Just after the deletion | 16,000 from 400,100,000 | 0 |
| The same with `--steady-writers` | 4,000 from 401,000,000 | 2 stalls |
| 17 later commits, from 2e840b6b to 8aafa8a8 | 128,000 between 400,200,000 and 400,500,000 | 1 stall, and 1 search without a result |
| From the reinstatement of directories to 06f92b0a | 80,000 between 520,010,000 and 520,500,000 | 0 |
| 06f92b0a with `--large-changes`, `--patches` and `--small-tables` | 8,000, 8,000 and 4,000, from 520,100,000, 520,200,000 and 520,300,000 | 1 error of the checker |

Seeds 400306876 and 401001681 have the full lists of [simulator-41](bugs/full-pending-lists-starve-steady-edits.md), and precede its fix. In seed 401001099 the steady writers offer 3.4 times what the link carries: five values of 12 kB a second, to 14 members, at 2 Mbit/s.
Writes keep succeeding there, but one client's remaining operations take about 5 s each and outlast the check.

In seed 400460775 at fc87e799, Porcupine reached its limit of 2,000,000 steps. With 60,000,000 it finds a linearization. A `recover` in that seed loses every write, but one deletion that was replaced
before anyone read it is not among the checker's losses. The search in version order therefore fails, and the full one is too long. A search between the two now allows any order of the writes, but still places each version's reads in call order and before the next write.
It decides that seed in 3,497 steps.

A process that ran many seeds grew to 3.8 GB after 400 of them. The product's pooled objects kept a reference into each finished run, and the next run took those objects.
A run now cuts its references at its end, and the same process takes 0.5 GB. A CPU profile is flat otherwise: allocation takes 23%, and no function more than 6%.

Seed 520301058 with `--small-tables` was reported as not linearizable, wrongly. A creation was refused on the pending value of a crashed Put, and a deletion then took that value as its base.
The refusal's entry was evicted, so the checker left the Put out of the history. It now keeps an unfinished write from which a version that took effect descends.

`maskstore-harness mutate` ran for all 166 mutations, with at most 200 to 4,000 seeds each instead of 200,000. Ten were caught by nothing, and are caught again:
inspections or floors masked three flaws in their scripts, two mutations no longer compiled, one named a deleted test, and early copies hid four flaws of the bulk copies.
For 15 others, the named test fails but 200 seeds gave no wrong answer; the full search was not run.

At 7f08a8f8, which has the protocol code of the frozen release, `mutate --seeds 300` ran for all 190 mutations. A script or a seed catches each:

| Mutations | Result |
|---|---|
| 168 | Caught as the command requires |
| 3 without a script | Caught only with more seeds: by 419, 729 and 1,967 |
| 10 | The script fails, but 300 seeds gave no wrong answer. On a commit of an hour earlier, a seed below 4,000 did. |
| 9 | The script fails, and **no seed is known**. The default search of 200,000 seeds was not run. |

The last nine are `first-committed`, `exclusive-cursor`, `skipped-epoch-is-ignored`, `change-waits-for-a-faulty-member`, `inspections-are-ignored`, `incomplete-member-counts-toward-quorum`,
`store-needs-no-floor`, `index-confirms-no-batch` and `replay-commits-another-version`. The first two passed 4,000 seeds. With a burst in every seed instead of every tenth, seed 353 catches `exclusive-cursor`.
Most bursts fill no page, because their writers time out or have to take turns. Giving them one common Query did not catch that mutation sooner, and was discarded.

The script of `bulk-copy-settles-for-lying-listings` had stopped failing. The mutation now has its own, in which the first listings decide every record but show no stable version.

## The fixes since release 0.6.0

| Commit | First seed | Seeds | Violations |
|---|---|---|---|
| d8e55802 | 720000000 | 40,000 | 0 |
| 48786a19, with the stamps, the traces of missed writes and the new leases | 770000000 | 20,000 | 0 |
| 03b27535 | 850000000 | 40,000 | [1 stale read](bugs/old-disk-voted-without-its-commit.md), now fixed |
| 164bfe7b | 851000000 | 60,000 | 0 |
| 451e203b | 860000000 | 200,000 | 0 |
| d981aaa5, with a rule for clock readings that was taken back | 880000000 | 61,712 | 0 |
| 7aa286fb, which lacks only the protocol's fix of s4raise-1 | 890000000 | 110,938 | No wrong answer, and [2 stalls](bugs/simulator-seeds-stall-without-a-diagnosis.md) that 451e203b has too |

One seed with `--small-tables`, 610422195, was reported as a violation because of a fault of the checker (checker-3), which is fixed.

## Thirty minutes of random faults on real processes

`bin/maskstore-harness run scenarios/soak-conditional.toml` ran nine server processes with two faults at a time, once, on 16 cores of a virtual machine whose other cores and disk were busy.

| Operations checked | Violations; failed; undecided | Suspects |
|---|---|---|
| 15,398,615 | 0; **23,367** ([soak-1](../docs/known-issues.md)); 0 | Six of the nine servers that lied at some time |
