# Batching and sharing in the client

## Problem

A profile of the first fast client was flat, with two causes: system calls for one to three messages each, and
cache misses. With 8,192 operations in flight, every reply finds its operation cold, and one miss cost 300 to 400 ns
on these virtual machines. At 33,000 operations/s, about two thirds of the samples were in the kernel.

## Each change by itself

`scenarios/peak.toml`, 4 s, three alternated passes on a 32-core AMD EPYC virtual machine. Each row turns one thing
off, or on, at commit fa258aa. The host was contended during the first pass, so the gain uses the last two.

| Variant | Thousand operations/s | CPU µs | Gain of the change | Kept |
|---|---|---|---|---|
| Everything on | 121, 185, 194 | 212, 153, 150 | | |
| No batches, and so no sharing (`X_YIELD=99999`) | 91, 122, 128 | 284, 235, 229 | 52%; 29% without sharing | Yes |
| No shared reads (`X_SHARE=0`) | 147, 163, 159 | 188, 177, 182 | 18% | Yes |
| Sharing only within a batch (`X_WAIT=99999`) | 136, 179, 176 | 192, 160, 166 | 7%, for 10% more p99 at the peak | Yes |
| No reuse of operation state (`X_POOL=0`) | 140, 161, 157 | 189, 171, 176 | 19% | Yes |
| State in several allocations, and decryption into a copy | 149, 178, 185 | 176, 154, 154 | 4% together, near the noise | Yes |
| Busy reads also send Commit (`X_OMIT=0`) | 136, 188, 196 | 183, 153, 149 | None | No |
| Commit waits 1 ms for the next request (`X_COMMIT=1`) | 174, 196, 186 | 160, 147, 155 | None, also at 33,000/s | No |

The clock that includes suspend now needs a system call only after the wall and monotonic clocks diverge. That was not measured by itself.

A read may share only requests that are sent after it was called. So the batch's leader removes duplicates before
it queues anything. Sharing a read that is queued but not yet flushed would be unsafe: another flush can carry it.

Combining one client's concurrent writes to a key was not built. The overwritten ones would be acknowledged
without ever being stored, against the first promise.

## Keeping a batch open

Batches were still small: 3,000 operations/s per client is three messages per server and millisecond. Yielding three times
instead of once changed nothing. A fixed sleep cut CPU by a quarter, but would add latency to an idle or distant client.
So a client with 32 operations in progress sleeps for a share of its queueing delay, the round trip above the lowest that it has seen.
Commit 28d38d3, the same method:

| Share; limit | Thousand operations/s | CPU µs | Read p99, ms |
|---|---|---|---|
| None | 152, 179, 194 | 178, 160, 149 | 146, 111, 104 |
| 1/4; 5 ms | 126, 198, 211 | 184, 139, 134 | 193, 108, 100 |
| 1/2; 8 ms | 190, 230, 231 | 137, 120, 121 | 126, 102, 92 |
| All; 8 ms | 238, 245, 270 | 114, 112, 104 | 98, 89, 81 |

We chose all of it, from 2 to 10 ms: 38% more throughput, and a lower p99, since the wait replaces one in a socket.

## Fewer processors

Idle processors cost wake-ups. At 33,000/s, two for each server instead of four cut CPU per operation from 670 to 630 µs.
Twelve for the load process instead of 32 then cut it to 580 µs, and the read p99 from 4.1 to 2.1 and 2.4 ms. One for each server was
cheaper still (490 µs) but doubled the p99. `dev` now gives servers half of the cores.
Transparent huge pages for all processes gave about 12% on four of six 8-core machines, and lost on two. That is the operator's setting.

## Overload

At ten times its capacity the baseline completed a fifth of its peak. A client now has at most 512 operations in flight, and refuses one that has waited a second.
At twice the peak, 60 to 72% of the peak succeeds, against a target of 80%. The load process is the bottleneck: it spends about 110 µs per operation
in an open loop and 75 µs in a closed one. Two guesses were wrong, each tried once: 128 slots (123,000/s against 121,000), and reusing the generator's most
recent worker first (no better). We suspect the page faults and collections of its heap, which holds a goroutine for every waiting arrival, but did not confirm it.
