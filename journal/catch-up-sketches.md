# Sketches: a catch-up that costs what was missed

This replaces the 64 buckets of [the earlier design](catch-up-cost.md). Its shared scans remain.

## Problem

At the national target a partition has 4,900 records, and a reboot of 60 s misses writes to about 135 of them. Those touch nearly every bucket, so the agents listed nearly everything from all ten members.
Release 0.5.0 needed 95 s and 2.8 GB for one reboot. The targets were 10 s and 100 MB, which leaves about 1,100 bytes for each missed record, its value included.

## Options

The table gives the kilobytes that find the differences of one partition among ten members, and in parentheses the records that must then be listed.
It is computed from the message sizes, with random record IDs. Only the draft and the chosen option were built.

| Option | 5 differences | 135 | 1,000 | Round trips | Proves the other records current |
|---|---|---|---|---|---|
| 64 buckets | 16 (368) | 16 (4,331) | 16 (4,900) | 1 | Yes |
| Hash tree: 16 children, 3 levels, 8-byte hashes | 13 (11) | 156 (293) | 342 (1,842) | 3 | Yes |
| Feed of 4-byte IDs since a log position | 0.3 (5) | 5 (135) | 36 (1,000) | 1 | No |
| The draft e3ecd739: Bloom filter of versions, between two rounds of buckets | 40 (5) | 114 (135) | 751 (1,000) | 3 or more | No |
| Sketch with one element for each record (chosen) | 9 (5) | 54 (135) | 296 (1,000) | 1 or 2 | Yes |

A reboot needs the middle column and then the first, in each of 682 partitions. That is 115 MB for the tree, 105 MB for the draft and 43 MB for sketches, before any listing or value.
The draft's one real run took 62 MB for a quarter of the records, with a vote for each copy.

**The feed is by far the cheapest, but it is only a hint.** It needs each source's position at the target's crash, which an agent may not have. It shows neither what an old disk has lost nor what the target
missed earlier, and a compaction moves old values past any position. So it needs one of the other options behind it, and anti-entropy could not use it at all. Sketches alone meet the target.

## Design

- **One element for a changed record, not two.** XOR cells need one element for the old version and one for the new. Sums do not: the cell has the sum of the hashes and the sum of hash times ID, so the difference
  of two cells divides to the ID. A cell has 16 bytes instead of 24, and a difference needs 1.75 cells instead of 4.
- **Arithmetic modulo 2^64, not a prime.** An even sum has no inverse, but shifting its zeros out costs only bits of the check. The inverse takes 8 multiplications instead of about 70.
- **A sketch is proof.** Each record is a bucket of its own, under the unchanged rule for sources. The draft used sketches as hints and proved the result by buckets, which new writes kept changing.
  So a sketch counts as an inspection, and none is accepted from a restarted disk that has not been checked.
- **A sketch that does not decode differs in every record.** Treating it as no reply would let six old disks outvote four current ones that are far ahead.
- **A checksum covers the result.** Two elements that share all their cells can look like a third. Without the checksum that would hide two changes about once in 10^15 decodings (computed).
- **128 one-byte counters estimate the difference**, so the second request nearly always has the right size. Doubling from 48 cells would take four rounds, each of which hashes the partition on ten servers.
- **Servers keep the 48-cell sketch current**, in 0.9 kB for each partition with at least 100 records. Computing one takes 0.4 ms for 4,900 records, or 0.3 s for a whole server.

`maskstore-harness mutate` has twelve mutations of these rules. Random seeds catch two of them, and tests catch all. In the simulator, liars copy the target's sketch, invent differences, send cells that do not decode and claim any size.
The final code passed 8,000 new seeds, with 890,000 sketches.

## Measurements

Ten servers with 3.3 million records of 16 bytes in 682 partitions, under 13,750 operations/s, with two agents behind a relay that adds 20 ms. Everything shared ten cores, the disks were in memory, and SIGKILL stands for the power loss.
The machine's other cores were busy, most of all during the first row. The rows were not run alternately.

| Code | Reboot of 60 s | Received by agents | Power loss | Received |
|---|---|---|---|---|
| Release 0.5.0 | 94.9 s | 2,778 MB | 15.9, 16.7, 21.3 s | 26, 77, 370 MB |
| With sketches, [the faster replay](replay-speed.md) and [batched copies](../docs/recovery.md#bulk-copies) | 9.1 s | 172 MB | 11.9 s | 12 MB |
| Also with listings as digests, the kept sketch, and the two changes below | 6.8, 6.9, 7.3, 7.9 s | 62 to 64 MB | 10.5, 11.4, 11.8, 14.2 s | 4, 7, 7, 28 MB |

The replay takes 3.7 s of the reboot and the fixed wait 2.2 s. The agents send another 22 MB. From the start until the server is active, the read p99 was 25 to 33 ms, against 4.7 ms without a fault;
the replay and the agents then compete with the other servers for the ten cores. In the first row it was 331 ms.

In the second row, the copy during the wait had listed every partition when its deadline came, and had copied a sixth of the records. The first pass then listed them again.
Now listed records may be copied for another 0.5 s. That alone made `TestLyingTargetDelaysNoOtherCatchUp` fail, at 4.2 s without a liar and 4.9 s with one, because the pass started its window from 8 records again.
It now inherits the window, and the test takes 4.2 and 4.3 s; before both changes it took 5.3 and 5.4 s.

## A slow disk

Two of ten servers restarted with 500 ms added to every fsync, under 8,000 operations/s on 20,000 records in 16,384 partitions. Each row is one run, and adds to the previous one.

| Change | Active after |
|---|---|
| None | Not after 45 s, with 78% of the partitions |
| `Status` reads the log's position without the manifest's lock, which maintenance holds in every fsync. A silent target still gets its requests. | Not after 45 s, with 82% |
| The window of copies no longer takes a batch that needed no fsync for the link's base delay. That had shrunk it from 900 records to 8. | 40.7 s |
| A slow fsync no longer shrinks the batches of terms, each of which costs three fsyncs. | 22.3 s; 18.2 s if only `fdatasync` is slow |

Ignoring the duration of those batches altogether gave the same 22 s, but slowed a catch-up over a 4 Mbit/s link from 57 s to 83 s. They now get one second of allowance.

## What remains

- Saving the manifest still blocks a server's other control requests. With several agents and a slow disk, their saves add up, where one could serve all.
- The early copy requests large sketches from all ten members, which is half of its bytes. It proves nothing, so five would do.
- Once, on a machine with a load average near 200, a reboot beside two forgers had 90 failed operations and one unavailable read-back. Its history was linearizable. The same run passed later, and the cause was not confirmed.
