# What a read costs while its record is written continuously

## Problem

A read of a record that nobody writes ends at the x-th reply. One that overlaps a write must see the version on q members, or its Commit.
In release 0.4.0, the read p99 was 59 ms in `hot-edits`, against a network limit of 30 ms, and 92 ms in `mass-casualty`. In that burst 98% of the hot record's reads took a second round.

## Method

`BenchmarkHotRecordModel` runs the production client, transport, servers and agents in the simulator, with the harness's round trips and links, and without CPU time:

```sh
go test -run '^$' -bench HotRecordModel -benchtime 2x ./internal/harness/simulation
```

A workload takes seconds and repeats exactly. At the start it gave 49 ms for `hot-edits`, where real processes gave 53.
Figures marked "model" come from one to six seeds of it. Its bursts report only the hot record's reads during the burst, so their p99 is stricter than the scenario's.
[Performance](figures-0.7.0-one-machine.md#hot-records) has the results on real processes.

## Bursts: two designs

200 writers and 1,800 reads a second share a record, on links of 100 Mbit/s. Model, one seed; the second figure is with a forging and a paused server, and clocks up to 1 s apart.

| Design | Read p50, ms | Read p99, ms | Second rounds | Messages; kB a read | Put p99, ms | Writes/s |
|---|---|---|---|---|---|---|
| Neither | 70; 51 | 102; 78 | 98%; 81% | 49; 40 | 106; 96 | 2,822; 3,156 |
| A: follow-ups for Commits, without values (6841bcf8) | 40; 41 | 70; 71 | 10%; 5% | 93; 36 | 78; 83 | 3,801; 3,569 |
| **B: paced writers** | 21; 27 | 29; 41 | 0.2%; 1.6% | 44; 15 | 171; 175 | 1,922; 1,727 |

B's second figures predate the late replies below. With all changes its read p99 beside the faults is 31 ms.

In A, a member with a long pending list tells its readers about each Commit near the top of their pages. A reader returns the first fresh version that b+1 members have committed.
That takes the rest of a writer's round, its Commit and a Fetch of the value, so no read is faster than 1.4 round trips. It doubles the messages.

In [B](../docs/protocol.md#bursts-of-plain-writes), the record shows new versions in steps. The first plan was for members to hold back Stores. That needs a timer in the server, and all members must agree on whom to hold.
A writer that sleeps has the same effect with neither, and needs no safety argument. Its sleep cannot end early, which costs the burst's writers an estimated 35 ms.

B wins because reads come first. It costs a burst a third of its writes a second in the model. On real processes the burst finished 19% more writes than in 0.4.0, whose reads congested the servers.

| B's least wait, in round trips | Writers that do not wait, in each round trip | Read p99, ms | Messages a read | Put p99, ms |
|---|---|---|---|---|
| 1 | 1.5 | 42.6 | 68 | 138 |
| 1.5 | 1 | 40.9 | 57 | 157 |
| **2** | **1** | 39.5 | 46 | 170 |
| 2 | 0.7 | 38.5 | 46 | 173 |

That table predates the late replies below. On a local network writers do not wait, because a second round is cheap there.

## Single writes: what each change gains

Each row adds to those above it. Times are p99 in ms.

| Cause | Change | Model, unless stated |
|---|---|---|
| A reader that had not heard of a member's last inspection could not count it. That is nearly every real workstation. | [Prior inspections](../docs/protocol.md#inspections) | `hot-edits` reads 49 → 30; with 2,000 idle readers 67 → 32 |
| A liar completed the Prepare's quorum, so the Store lacked the last correct member's inspection. | Plans cover the members that replace liars, and the Prepare waits for them. | `hot-edits` writes 83 → 62; reads beside rare edits 59 → 29 |
| That member had given another writer its turn, and the version blocked all reads. | The Prepare then fails, in a call's first four attempts. Its pages also use prior inspections. | `mixed-faulty` reads 68 → 30 |
| A client never learned the inspections of its two farthest members, whose replies came after the result. | `rpc.Peer` records every reply's. | `burst` reads 39.5 → 28.5 |
| One Commit woke 200 writers of an edited record, whose values then filled each link for 30 ms. | They deliver their values while they wait. | `burst-edited` reads 46 → 35, Puts 183 → 146 |
| A correct suspect was ranked behind a member with 400 ms of delay, whose round trip then set every wait. | Suspects no longer move behind the q-th member. | `slow-link-and-burst` edits 904 → 110 |
| A plain writer that sent two Queries, or took a ticket, kept edits waiting for 100 ms. | The queue counts each once. | Its edits 110 → 15, and 831 → 1,386 writes/s. Its reads rose to 405 until the next row. |
| Tickets waited a lease for the Commit of a refused version, and the queue declined the readers' empty ballots meanwhile. | An empty ballot ends that wait. | Its reads 405 → 3.6 |
| A far member's window closed before the version reached it. | All windows end at one moment. | Real `hot-edits`, single runs: 48 → 42 |
| The writer's near members showed a version 12 ms before its far ones had it. | Its Stores arrive together. | Real: 42 → 34 |
| Each pass of anti-entropy overtook a write. | Routine requests are no inspections. | Real: 34 → 30.5; `hot-puts-faulty` reads 47 → 30 |

The bursts ran on real processes before the last four rows. The two middle real runs had 40% of the scenario's load. The model missed those two causes, because its editor happened to be equally far from most members. It now has an uneven one.

## The early delivery that never ran

`mass-casualty-edited` had a read p99 of 60 ms on real processes, and 38 ms in the model. The first guess was the tickets' CPU time.
But the reads of other records had the same p99, which pointed to the servers' links, and a change of the early delivery moved the model and not the real run.
A write with a guard delivers nothing early, and package `records` passed a guard with every write. So each Commit still woke 200 writers, whose values filled the links.

| Change | Model: `burst-edited` reads; Puts | Model: `hot-mixed-edited` Puts |
|---|---|---|
| None | | 144 |
| A plain write that skips an earlier one polls again, instead of reading and sending a Prepare first. | 37.9; 152 | 136 |
| A write delivers as soon as q members have told it to wait, instead of at a random moment within two round trips. | 31.2; 129 | 130 |

The table has p99 in ms, from one to three seeds. The next one has three alternated runs on real processes and 32 cores. The host disturbed its first pair.

| Figure, ms | Before | Both changes, and a guard only where the caller has one |
|---|---|---|
| `mass-casualty-edited`: read p99 | 104, 63, 62 | 68, 41, 43 |
| The burst's writes: p50 | 143, 134, 129 | 101, 95, 94 |
| Repeated datagrams, as a count | 8,472, 8,139, 8,064 | 771, 146, 162 |
| `hot-mixed-edited`: write p99 | 174, 162, 165 | 152, 134, 152 |
| Its read p99 | 29.4, 29.4, 29.5 | 29.2, 29.2, 29.2 |

With the guard still in place, the two changes gave a read p99 of 61, 61 and 61 against 67, 61 and 60, and a write p99 of 153, 164 and 155 against 172, 166 and 165.
A gateway's writes always have a guard, so they still deliver late.

## Large lists

With entries of 1 KB, the list of `SustainedPatches` exceeds 128 KiB. Its read p99 was 112, 112 and 113 ms, against 89 in each alternated run of release 0.4.0.
A reader requested the value in a datagram, was told that it does not fit, waited for that request's timeout, and only then dialed.
The members' pages state the size, so the request now takes a connection at once, which gives 81, 80 and 83 ms against 91. Why release 0.4.0 paid that cost less often was not traced.

## Rejected

- **Counting a proven liar as a holder of everything.** It could have claimed that itself, so seven correct members would be a quorum. But a write would then be acknowledged with fewer than q copies, a repaired server's old proof would still count, and a careful liar gives no proof.
- **Letting a member say how recently it got a version.** A reader could then ignore versions that are younger than the read, but only by comparing clocks.
- **A ticket for each Prepare while plain writes overlap** (3f070a7b). It gained nothing by itself in its one run, and was not measured again.

## Open

- **hot-1:** [a Put of an edited hot record](bugs/puts-of-an-edited-hot-record.md) takes 2.2 to 2.5 times as long as in 0.4.0.
- The model gives 110 conditional writes a second of one record a p99 of 140 ms beside two faults. Nine in ten end in a conflict after three rounds: a declined Prepare, a ticket and a read.
- A liar that answers a Prepare correctly and refuses the Store still costs an idle writer a third round, and costs the overlapping reads a second.
- Beside a paused server, with another one restarting every 4 s, 20 writers give a read p99 of 388 ms in the model (`burst-with-restarts`), and 903 ms without pacing. In the one seed that was traced, every read above 80 ms fell into 0.6 s in which the previously restarted server was still catching up. Three members were then out, so no write quorum existed.
- With a few near members and the others 140 ms away, writers preempted each other for a minute in one of 4,500 seeds. A turn's protection now follows the q-th member, up to a lease. For 18 concurrent Updates at 100 to 200 ms, that halved the preempted Stores in 24 seeds (72 to 39), but the slowest seed still took 17 s.
- In one of 3,000 seeds, a client's own limit on concurrent operations delayed each Prepare beyond its ticket's lease, so no turn was ever used. Demoted tickets should now let other clients pass. Neither seed reproduces on a later commit.
