# The writers' queue under ballots

## The problem

With [Paxos on the record](ballots.md), a Prepare makes the members refuse every Store in flight. A version that only some members hold can be neither excluded nor written back, so each reader needs several rounds.
The prototype had no queue, and a hot record's read p99 rose from 44 ms to between 79 and 2,057 ms. `docs/conditional-writes.md` specifies the queue that was built.

## How a writer waits

| Option | Decision |
|---|---|
| The server holds each waiting writer's Prepare, as the model did. | Rejected without building it. The transport takes a request that is unanswered for 250 ms for a network fault, and would repeat it, probe and dial. |
| Writers poll, as in 0.4.0, and prepare once they are first. | Rejected by calculation. A turn takes at least two round trips, so 200 `Update` calls need about 10 s at 2 to 30 ms. |
| A Ticket request is answered at once and then gets follow-ups. Only the next three writers send a Prepare, which is held for at most 150 ms. | Chosen. 200 `Update` calls take 5.4 s in the simulator, and 6.6 s beside two silent members. |

The model woke a waiting call, which then read the record with its table. Here the members report the call's entry once they have committed it, and b+1 equal reports end the call. That saves 200 reads of up to 20 KB for each batch.

## What each change gained

These are runs of real processes on a busy machine, which were not alternated, at round trips of 2 to 30 ms.

| Change | Measurement | Before | After |
|---|---|---|---|
| A Prepare waits for the plain writers that have a shared promise. In the same step, clocks began to break ties between tickets, and finished calls stopped sending releases. | `hot-mixed`: read p99, where 0.4.0 had 55 ms | 2,707 ms | 57 ms |
| The same step | Queued Prepares that failed | 72 of 160 | 9 of 52, and 30 of 71 |
| A repeated datagram keeps its ticket's follow-ups, and a turn is protected for 100 ms instead of 50. | `mass-casualty-edited` at a quarter of its size | 11 calls waited for a whole poll, and 5 Stores were preempted. | Not measured alone |
| A ticket that arrives after the Store that decides it is finished at once. | Series of bursts of 200 PUTs, beside two stale liars, whose worst took over 0.8 s | 3 of 5, with 12 bursts each | 5 of 12, with 6 each: no gain |
| A member that refuses a Store retires the tickets that the Store decides. | The same, on two cores | 5 of 12 | 0 of 12; the worst burst took 0.66 s |

The model had missed the first rule, because its hot record got a request table at once. In `hot-mixed` nearly every conditional write ends in a conflict and stores nothing.
The record therefore kept its shared ballots, and each of those Prepares preempted several plain Stores. `hot-mixed-edited` covers the other case.

The late ticket was a wrong guess about the slow bursts. The rule stays, because a ticket and a Store can take different transports.
The cause was a member that had promised another writer. It refused the batch, got no Commit, and kept 160 tickets whose calls had returned. With two liars, the next batch needed that member.

## Bursts

These use ten server processes at 2 to 30 ms, of which two lie or are silent. The two gateways run in the benchmark's process.

| Benchmark | Machine and build | Median | Worst |
|---|---|---|---|
| `GatewayBursts`: 200 PATCHes | Idle, 32 cores, three runs of ten bursts at 1a50f77, which had no invitations | 0.17 to 0.23 s | 0.45 s |
| `GatewayBursts`: 200 PUTs | The same, before members retired the tickets of a refused Store | 0.13 to 0.26 s | 1.05 s |
| The same, beside stale liars only | Two cores, 72 bursts, after that change | 0.33 to 0.38 s | 0.66 s |
| `ConcurrentPatches`: 200 clients, 100 B | Ten cores, five bursts for each fault, with invitations | 0.18 and 0.24 s | 0.24 s |
| The same, 1 KB | | 0.59 and 0.69 s | 0.80 s |

## Sustained patches on a starved host

Each column is one run of a reduced `SustainedPatches` with entries of 100 B, on two cores: 50 clients send 80 patches and 60 reads a second for 25 s.

| | 0.4.0 | A member decodes the last table for each new ticket | It first searches the encoded table for the ID |
|---|---|---|---|
| CPU seconds of all processes | 50 | 69 | 40 |
| Patch p50; p99, in ms | 436; 680 | Calls timed out once the table was full. | 146; 325 |
| The list's read p99 over its network limit | 2.8 | | 5.5 |

The reads are worse than in 0.4.0 here, and the cause is not established. The record gets more versions each second, and a write-back also needs the request table of about 12 KB.

## A client with a bad link

One client process that lost 40% of its packets raised the p99 of two healthy processes on the same hot records from 0.2 s to seconds (writes-7). Each row is one run of that soak.

| Build | p99 of the healthy processes |
|---|---|
| Renewals last 2 to 5 s in every turn. | 4.2 to 6.8 s |
| They last one lease in each round. | 5.0 and 5.2 s |
| That, and a call that has released its ticket rejoins at the back (not kept) | 6.8 and 9.2 s |
| Renewals of one lease, and the lease derives from the fastest b+1 answers | 1.6 and 1.8 s |

The first guess, the renewals, was not the main cause. The lossy client took its retransmissions for a long round trip, and so asked for leases of 3 s.
Each of its calls still holds the turn for up to a second, and its own p99 rose from 7.5 s to the timeout.

The simulator then showed that the lossy client's tickets return to the front after each failure, and take consecutive turns. These rows pool eight seeds of the workload of `TestLossyWriterDelaysOthersBriefly`.
Without loss, the p99 was 0.27 s in three seeds.

| Rule | p99 of the healthy client | Failed calls of the lossy one |
|---|---|---|
| None | 2.08 s | 32 of 191 |
| A call backs off after a turn that outlasted its lease. | 1.85 s | 33 of 172 |
| That, and it rejoins at the back. | 1.46 s | 36 of 178 |
| That, also after a first attempt that outlasted a lease | 1.39 s | 37 of 168 |
| The previous row with leases of 100 ms | 1.36 s | 42 of 127 |
| A slow call's ticket waits behind all others for a random time of up to 4 s. | 0.73 s | 38 of 228 |
| **It waits there until a poll is timely.** | 0.91 s | 25 of 225 |

The last rule was chosen because one delay costs a healthy call only one poll. It was not measured on real processes.
With the test's own four seeds, the p99 is 0.94 s with the rule and 2.83 s without it.

## Corrections of the design

- **A refusal has its entry at the anchor.** The model had no failing patches, and skipped an announcement only if the horizon was above its anchor. A refused patch keeps the ETag, so after its entry's eviction a stale announcement could still have applied it. The table now keeps a refusal horizon. Testing "at or above" instead would have stopped all batching after a restore, which puts the horizon at the current position.
- **Only a patch's writer applies other patches.** In the model any writer did. The ETag of a PUT would then have named a value that its caller had not seen, and its next conditional write would have erased those patches.
- **An announcement names one value.** See [the bug](bugs/abandoned-write-follows-a-later-edit.md).
- **A writer whose Store has failed insists on its turn.** Otherwise the members made its ticket wait for the Commit of its own version, while readers had to run empty ballots. Beside two forging members, that change alone lowered the read p99.9 of `edits-two-lying` from 260, 192 and 407 ms to 96, 153 and 198 ms, in alternated runs.

## The cost

Concurrent plain writes of an edited record take about five round trips instead of two. One of them only delivers the value of a replaced write, so that no write is acknowledged before a write quorum has received it.
In three alternated runs on an idle machine with 32 cores, the write p99 of `hot-mixed-edited` rose from 61, 62 and 61 ms to 159, 156 and 157 ms.

## Why `edits` misses 70 ms

Its write p99 is 112 to 114 ms, against 235 to 241 ms in 0.4.0. The queue plays no part, because these writes are uncontended.
In three runs at a low rate, 18 to 19% of the Stores took more than one round beside a forging and a paused server. With only the paused one, 2% did.
[Traces](hot-record-reads.md#single-writes-what-each-change-gains) have since shown two causes.

## The backoff after a failed Prepare

A Prepare whose promises disagree waits for the silent members, for seconds after several failures. The backoff counted that wait as the attempt's duration, and allowed four times as much.
In `TestAgentCompletesAnInterruptedAdvance`, a writer therefore slept for about 15 s after the fault had ended. Such an attempt now counts only its round time.
