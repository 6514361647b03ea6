# A catch-up that costs in proportion to what differs

[Sketches](catch-up-sketches.md) have replaced the buckets of this design.

## Problem

One differing record made an agent list a partition's 490 records from every member, once for each recovering member.
After an overload of 240 servers that took 135 s ([scale bottlenecks](scale-bottlenecks.md)).

## Options

| Option | Outcome |
|---|---|
| Keep hashes of ranges in the server | Costs memory and time in every write, for a rare event. Not built. |
| Hash 64 buckets on request (chosen) | No state. The source rule of a partition applies to a bucket unchanged. |
| Cache listings for later targets | Hundreds of megabytes, and each use must prove that the reply is from after that target's wait. Not built. |
| A scan takes along the other passes that wait for its partition (chosen) | They join before the first request, so every reply is valid for each. None waits for another. |

## Measurements

`go test ./internal/harness/simulation -run CostsIn -v`: ten servers restart, with 490 records in a partition. Figures are for each differing record.
Buckets and sharing were not measured separately.

| Differing records in a partition | Requests before; after | Reply bytes before; after |
|---|---|---|
| 1 | 251; 58 | 3,421,654; 27,726 |
| 4 | 94; 42 | 857,357; 13,142 |
| 4, with two forgers | 80; 38 | 691,002; 13,258 |

`maskstore-harness run scenarios/catch-up.toml`, 30 servers, alternately. The machine had a load average of up to 275 on 32 cores, so the times are noisy.

| | Before | After |
|---|---|---|
| Until all are active | 16.7, 15.2, 16.2 s | 5.1, 6.6, 4.0 s |
| Largest agent | 651, 172, 380 MiB | 104, 123, 93 MiB |

## What remains

With 240 targets each has a small share of an agent's concurrency, so round trips become the limit. The shared copy limit rose from 256 to 2,048, and the assumed value
size now falls by a quarter with each sample. The simulation above was then altered to 512 partitions of 40 records, two agents at 2 to 30 ms, and the shares of 240 targets.
It took 6.8 s with one differing record in every partition, and 15.1 s with four, which misses the target of 8 s.
Four times the scan limit gave 10.7 s, and four times the copy limit 9.7 s. Neither was adopted, because their memory and read timeouts were not measured on real processes.

## Changed fault tests

`TestInventedAbandonedWritesCauseBoundedWork`, in the commit that added buckets: its liar now falsifies every summary of a reply, not only the first.
Otherwise the agent rejects its listing for naming skipped buckets, and the test no longer reaches the limit that it checks. The limit and the assertion are unchanged.
