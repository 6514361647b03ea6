# Retaining request IDs for 15 minutes at any rate

Release 0.8.0 moved these IDs to [chunks](request-chunks.md#where-the-ids-go).

## The problem

A request table kept 1,024 entries, which [a burst replaced in 2 s](bugs/burst-evicts-a-recent-request.md). A repetition then took effect twice.
Every HTTP write has an ID, and release 0.4.0 sustained 100 patches a second on one record. That is 90,000 IDs in 15 minutes.

## Options

| Option | Table at 100 requests a second | Result |
|---|---|---|
| Refuse while the oldest of 1,024 entries is recent | 10 to 19 KB | Not built. A record would take 1.1 writes a second. |
| Keep nothing more for a request that the horizon protects: its ID is the client's own, or it expects one ETag | 10 to 19 KB | **Chosen**, for those requests. |
| Keep 5 bytes of each other ID, and answer a match with an unknown outcome | 460 KB | Built first, in commit 1798d469. It is safe, but a repetition after a burst gets 504 every time, and the caller must search the record for its edit. |
| Keep the whole ID, in groups by time and outcome | 730 KB | **Chosen.** A repetition gets its 204, 409 or 412. |
| Omit the groups that a message's receiver has | The same on disk; by calculation at most about 45 KB in a message | **Chosen.** The stored form stays whole, so catch-up and recovery need no new rule. |
| Refuse an ID that contains its time, such as a UUIDv7, if it is older than the last evicted one | 10 to 19 KB | Not built. It helps only callers with such IDs. |
| Store each full group once, in a second record or as its own log entry | About 45 KB | Not built. Catch-up, compaction, export, `settle` and `recover` would each need a rule for a missing part. |

## Measurements

`BenchmarkRetainedRequestIDs` has ten servers at 2 to 30 ms, two liars and four clients. Bursts of 200 writes fill the table, and then 100 patches and 100 reads a second run for 20 s.
All processes shared four cores and one disk with other work. Each figure is one run, and only the rows with two figures were alternated, so the latencies are rough. Times are in ms.

| IDs | Design | Burst | Patch p50 | Read p99 | The clients send; receive (MB/s) |
|---|---|---|---|---|---|
| 1,000 | 5 bytes | 247 | 143 | 67 | |
| 1,000 | Whole IDs, groups omitted | 234 | 140 | 58 | |
| 20,000 | 5 bytes | 255 | 149 | 60 | |
| 20,000 | Whole IDs | 244, 201 | 156, 155 | 69, 75 | 42, 42; 21, 20 |
| 20,000 | Whole IDs, groups omitted | 240, 237 | 153, 150 | 85, 68 | 21, 22; 16, 14 |
| 90,000 | 5 bytes | 312 | 170 | 115 | |
| 90,000 | Whole IDs | 298 | 171 | 202 | |
| 90,000 | Whole IDs, groups omitted | 238 | 160 | 175 | |

No request was refused. The traffic is from `/proc/PID/io` of the benchmark's process, over 10 s of the patches.

One run of the chosen design on ten reserved cores had a read p99 of 66 ms at 1,000 IDs and 57 ms at 90,000. The patch p50 was 138 and 156 ms, and the patch p99 716 and 264 ms. The other designs were not run there.

**A wrong guess.** Omitting groups was expected to restore the read p99 at 90,000 IDs on the shared cores too. It halves what the clients send at 20,000, but shows no clear gain in read latency.
The run on reserved cores suggests a lack of CPU: each server still reads, hashes and writes 730 KB for each version. If that matters on real servers, the last option is the remedy.

## What the simulator found

`simulate --small-tables` gives a table 1 to 4 entries, and room for 4 to 23 IDs.

- With clocks that differ by up to an hour, a request expired at once, and a second copy recorded a conflict. The first copy was still running, and returned that conflict although its own proposal had taken effect (seeds 96 and 356).
  A call whose anchor is below the horizon now reports an unknown outcome instead of another copy's failure.
- A first check demanded that the value of an evicted success appear in a stable version or its entries. An unconditional write can replace an unstable base and evict its entry, so the check also follows the bases of the Stores that took effect.

## What remains

- The 15 minutes are measured by the writers' clocks, and a difference between them shortens that time.
- A writer whose clock is far ahead leaves IDs that occupy the table until that time has come.
- The simulator's patches have no caller's ID. A unit test and an end-to-end test cover those.
