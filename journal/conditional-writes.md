# Conditional writes

## Problem

Two clients that read a list, added an allergy and wrote it back lost one allergy in 97 of 100 trials, with no fault and no error.
Servers never talk to each other, and reads had to stay as they were. The starting design was Paxos among clients on two ordinary
registers. `docs/conditional-writes.md` specifies what was built; this entry records where and why it differs.

Times on real processes come from a 32-core virtual machine that was busy with other work, and are noisy.

## Where the winners are recorded

A proposer that is preempted after it has sent its value must learn whether someone else completed that value.

| Option | Result |
|---|---|
| A proposal ID and the chain's last 31 winners in every conditional value (the starting design) | Not built. Every read of a 2 KB record would carry 256 to 512 more bytes, and 32 entries do not cover a pause during a burst of 200 writers. |
| The chain's last 255 winners in the accepted register only, named by their digests | Records carry nothing extra, and completing a value needs no key. But a later chain on the same pair erased the list. The soak, for 4 minutes at 2,000 operations/s on an overloaded machine, failed: 4 of 31,846 conditional writes ended with an unknown outcome. The simulator had 75 such calls beside 3,376 successful ones. |
| **One log of winners for all chains of a pair** | A preempted proposer runs a ballot in the later slot, adds nothing, and reads its outcome from the decided log. The simulator had 2 unknown outcomes beside 4,414 successes, and later 19 beside 10,041; its runs are too short to fill a log, so those come from `settle`'s fences. The soak, for 10 minutes at 3,000/s on a less loaded machine, had none in 125,208. |

With the shared log one pair of registers would be correct. Four remain because a promise preempts every lower slot, so with one pair
a single blind write and conditional write during a ballot would restart it. That was not measured.

My first version of the shared log forgot that a marker answers a proposer in step 2, and looped. Two scripts and 10 of the first 631 seeds showed it.

## IDs of the auxiliary registers

Recovery must find the record of an undecided register, and a record ID has no spare bit. A tag in place of the ID's last bytes would show the kind
of a register without a read, but loses the record's ID. XORing a number into the last byte keeps the ID and the partition. Its price is that only a
version shows the kind, so `status` cannot tell an undecided register from an undecided record.

## Backoff

Simulated time per update, and register operations per update, with links of about 1 ms each way. One writer alone needs 13.5 ms and 7 operations.

| Longest wait after a lost update, in durations of the read | 16 writers | 200 writers |
|---|---|---|
| 32 | 21.5 ms, 17 | 15.6 ms, 79 |
| **128** | 24.4 ms, 17 | 17.2 ms, 45 |
| 256 | 26.4 ms, 17 | 20.9 ms, 37 |
| 512 | 26.4 ms, 17 | 24.4 ms, 35 |

The simulator charges nothing for CPU, and real machines do, so I traded 10% of the time for 43% of the operations.

The wait between ballots first depended only on the duration of the promise. Four writers of values that take 12 s each to store, over 25 seeds:

| Wait | Median | Worst |
|---|---|---|
| 4 to 12 promises | 73 s | 310 s |
| Or 1 to 3 whole ballots | 67 s | 83 s, but a ballot that spanned a 29 s outage then slept for over 40 s, which the simulator's progress check found |
| **The same, with the ballot counted as at most 1 s** | 50 s | 64 s |

Markers start together every 50 ms, because an immediate one is in its fsync when the caller's next promise arrives. PutIf took 3.4 and 4.1 times a Put before
that change and 3.1 to 3.2 times after it, but the machine's load also fell, so its own gain is unknown.

## Results on real processes

Nine servers, six runs each, at a load average of 14 to 23.

| Benchmark | Result |
|---|---|
| 200 clients add one entry each while two servers forge, equivocate or serve old data | Means 1.8 to 1.9 s, worst 2.0 s, 17 attempts per update. At a load average of 90 to 120, and with the earlier backoff, it missed the 10 s deadline. |
| 16 clients at 2 to 30 ms, the same liars | Means 3.2 to 3.5 s, worst 4.0 s |
| Median PutIf over median Put: 0 B, 2 KB, 4 MiB; 2 KB at 2 to 30 ms | 3.10, 3.21, 2.93; 3.01 |

## Cost of the longer version

The target was under 3% of the peak benchmark. I ran `DURATION=4s scripts/measure-targets peak` five times on each commit, alternately,
on a 32-core virtual machine that ran nothing else. Its cores waited 7 to 33 s per run for the host's.

| Commit | Operations/s, in order | Median | Median CPU per operation |
|---|---|---|---|
| 986b543, before | 194,780; 213,822; 197,055; 202,745; 200,188 | 200,188 | 119.0 µs |
| 563bb0f, with origin, sequence and ballot | 212,557; 200,611; 174,748; 190,122; 190,833 | 190,833 | 125.4 µs |

**That misses the target:** the median throughput fell by 4.7% and the CPU time rose by 5.4%. The longer version was slower in four of five pairs,
but the pairs range from 9% faster to 11% slower, so these runs cannot exclude a cost under 3%.
Later, f6b89fa made a read's inner loops compare versions through pointers. That change was not timed by itself. [version-cost.md](version-cost.md) has a later, larger comparison.

## Checking

The simulator gives each record's history to Porcupine's own search. That timed out on 200 concurrent updates, so the harness for real processes still finds
an order by sorting, with each conditional write joined to the value that it replaced, and Porcupine verifies it. A "not found" does not say which
delete it saw, so the client reports that through an internal hook. A wrong report can fail a run, but cannot pass one.

Absence and the imports of release 0.1.0 share one slot. So an abandoned import that first becomes visible during a conditional write is replaced without a
conflict, and the simulator's model states exactly that case. A slot for each import would let such an import replace a clinician's edit at any later time.

## Changed fault tests

| Test | Change | Why | Commit |
|---|---|---|---|
| The simulator's imports | Versions with counter 0 are stored, wholly or partly, at the start of a quarter of the seeds, and no longer throughout. The check of a skipped import became one of every superseded write. | Nothing writes counter 0 any more. | a59b556 |
| The inflated counter check | A counter may exceed the highest one written by 1, instead of the number of writes by 1. | `settle` skips counters. It is stricter for ordinary writes. | a59b556 |
| The simulator's workload | The half of the seeds with conditional writes has about half as many calls per client. | Each is seven register operations. | a59b556 |
| `TestEveryMutationIsCaught` | It continues past a seed that only stalls, and still requires a wrong answer within 5,000 seeds. | Skipping fsync also causes outages, and the new workload made such a seed the first to fail. | ee9fb8d |
| The mutation `equal-ballots` | A stall also counts as catching it. Its script must still fail. | With the shared log, its first failing seed was a stall. | 03ff52b |
| The mutations `undecided-winner` and `no-origin` | Only their scripts must catch them. | Seeds 4,018 and 16,536 caught them before the shared log and other changes to the simulator, but afterwards 30,000 seeds did not. Random runs rarely have two preempted proposers behind a later chain, or two blind writes with equal counters and times. | The one that adds this row |
