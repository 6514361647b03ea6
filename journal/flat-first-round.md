# The client's cost at the peak

[Rounds](client-rounds.md) have since replaced this design.

## Problem

At the peak of release 0.5.0 the clients used more CPU than the servers: 87 against 74 µs per operation, at 1.5 times etcd's throughput.
The target is 3 times, which allows about 78 µs for both.

The profile is flat, and its cause is memory. With one processor and only reads, packages `register` and `engine` took 2.7 µs per read with 32 reads in flight,
and 7.6 µs with 512. At the peak, handling replies in them took a third of the client's time. An operation's state spans several kilobytes, and each of its five to nine
replies arrives on another connection's goroutine, and so finds that state in memory or in another core's cache.

## Options

| Option | Verdict |
|---|---|
| A second, short read that returns once x members report one committed version and nothing pending | A prototype gained 21% in noisy runs, without hedges or evidence. It repeats the voting rules and helps no write. Rejected. |
| One goroutine reads all of a client's connections | Not built. It would limit a gateway's client to one core, and helps only if the replies arrive together. |
| **Hold the replies, and run the real operation once enough have arrived** | Chosen |

The job starts its register operation, which queues the first requests, and releases the operation's state at once. Replies are appended to a buffer as frames.
At the x-th reply, or the q-th of a write, the job starts the operation again in state that is still in the core's cache, sends nothing, and delivers them all.
If they decide, the state never leaves that core. Otherwise the operation continues as usual, and no round is lost (`coordinator/engine/flat_round.go`).

To package `register`, the replies were only slower, so it needs no new argument for safety, with one exception. The recreated operation must see the inspections
that were known **before** its requests. The peers learn newer ones from the held replies, and those would let a holder count that an inspection has missed.
`TestFlatStoreKeepsTheInspectionsOfItsStart` fails without that snapshot. The simulator runs this path in the seeds that have low saturation limits.

## Each change by itself

`scenarios/peak.toml` with `processors=16` on an otherwise idle 32-core virtual machine, 2 to 2.5 s after 1 to 1.5 s of warm-up, in three passes. Environment variables selected the variants.
Every history was linearizable. The variants had a fixed order, and the first pass on a new machine is slow, so differences below 5% are not established. Compare only within one table.

| Variant | Thousand operations/s | CPU per operation, µs | Kept |
|---|---|---|---|
| No flat round | 128, 175, 181 | 190, 150, 146 | |
| **Flat round** | 170, 184, 205 | 149, 144, 131 | Yes: 5 and 13% in the later passes |
| A read of a contended record waits for q replies | 176, 191, 197 | 148, 139, 134 | No |
| Only one read in eight sends its Commit | 176, 191, 202 | 146, 139, 133 | No: a tenth fewer requests, but they are cheap |
| 128 operations in flight instead of 512 | 180, 182, 205 | 144, 146, 131 | No |
| A contended record is remembered for eight reads | 184, 198, 202 | 143, 135, 133 | No |
| Every read asks all n | 156, 148, 183 | 166, 172, 149 | No. Idle clients still do. |
| No batch delay | 154, 162, 170 | 171, 163, 159 | No |
| Twice the batch delay | 196, 206, 219 | 135, 128, 123 | No; see below |

The requests of a batch now also share one reading of the clock and one check of the server's certificate. That was in every variant above, and was not timed by itself.
The share of reading the clock in the profile fell from 1.6 to 0.7%.

## Longer batches help 64 clients and hurt one

Each batch wakes nine servers on cold cores, so fewer batches are cheaper for both sides. Commit 6ac2dfcd keeps a local client's batch open four times as long for the queueing delay above 2 ms, up to 40 ms.
It also closes a batch early once that holds three times as many operations as are in flight.

| Thousand operations/s | 64 clients | One client, 512 calls | One client, 128 calls of 64 KB |
|---|---|---|---|
| **Unchanged** | 140, 168, 156 | 92, 81, 81 | 4.7, 5.5, 4.8 |
| Longer batches | 166, 198, 183 | 22, 24, 21 | 2.4, 2.7, 2.5 |
| Longer batches that close early | 152, 181, 169 | 51, 55, 54 | 4.1, 4.4, 3.8 |

A single client's queueing delay comes from its own burst, so the servers are idle while it waits. A gateway and an import are single clients, and only the benchmark has 64 in one process.
The change was reverted, although it would have raised the ratio to etcd by 18%.

## Other attempts

| Attempt | Result |
|---|---|
| Keep a route's ciphers between datagrams, whose creation is 7% of the profile of `hot-record` | 6.5, 7.7 and 7.6 thousand writes/s against 7.3, 7.9 and 7.4. Reverted. |
| The clients of `hot-record` use TLS | 5.3, 6.7 and 6.8 thousand writes/s. Busy servers now batch datagrams, so TLS has lost its lead there. |
| The clients of `open-loop` stay on datagrams | 12 to 14% less CPU and a read p99 of 6.9 ms against 11 and 18 in the two undisturbed passes, but a median of 1.4 ms against 1.1. Not adopted: a higher threshold alone makes a distant busy client dial every few seconds, because its window of 32 datagrams fills. Counting only requests that overlap is the next thing to try. |

## Distance to the roofline

This is an estimate from unit costs on the same processor. A read of 2 KB needs 3.5 µs for SHA-256, XChaCha20 and AES-GCM, and about 3.5 µs for five small messages,
the kernel's copies and one wakeup. A write needs about 25 µs for nine copies and 45 small messages. That is **9 µs** for the peak's mix, and the client is about seven times that.

With one processor and a warm cache, a read costs 20 µs without its system calls. The rest appears only with thousands of operations on all cores.
The largest shares of the client's profile are now system calls (10%), the held replies and their delivery (15%), queueing requests (10%), cryptography (8%),
the caller's path (11%) and comparing versions (5%), mostly in contended reads. Those are a quarter to two fifths of all reads, because a hot key's write stays pending for a whole loaded round trip.
No single item is left whose removal would gain over 10%. The next step would be one owner for each shard of a client, without locks and with its requests in contiguous memory.

## Overload and faults

The scenarios `overload-open`, `overload-queue` and `fault-onset` now fail if they miss their targets. That showed a regression which had come with ballots:
behind a FIFO queue, only 32, 24 and 34% of the peak succeeded at twice the load. A profile of a small run found two causes.

- A write that the client itself refused still sent a ticket release to every member, unbatched. That was a third of the load process's CPU.
- The deadline filter judged each round of a write as a call of its own. It admitted the first round with time for only one, and refused the Store, so only one success in 70 was a write.

A refused Prepare now leaves no ticket. A Store is exempt from the filter, and counts twice in its estimate. With four clients on three shared cores, the share rose from 58% to 90 and 87%,
and one success in 12 is a write. Release 0.4.0 reached 98% there. The two changes were not timed apart.

[At full size](figures-0.7.0-one-machine.md#overload), one run in three still misses the target narrowly. The repair agent used 1.35 cores in that run, and at most 0.6 in the others.

Two of six runs of `fault-onset` missed their target at the kill, and the cause is unknown. Both were on one machine, and a small run did not reproduce them.
The load process is nearly saturated at 70% of the closed loop's peak, so any brief extra cost builds a queue: one healthy second of another run had a read p99 of 293 ms.
That also makes the healthy p99.9 high, and the target easier than it would be on separate machines. Two leads are open. While the killed server still ranks among the first x,
reads ask all n for three values. And an operation whose first request fails has no flat round. [A later analysis](peak-throughput.md#the-tail-after-a-fault) refuted the first lead, and found another cause.
