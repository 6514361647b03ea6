# The cost of a request in the replica

## Problem

A stripped-down server reached four times etcd's peak beside a batch client. Its profile blamed allocation and page faults for 140 of a write's 435 µs on the servers.

## Where the time went

A new profile of `peak`, on a busy machine, did not confirm that. Allocation and collection were about 4% of the servers' time with only writes.

| Share of the servers' time | Ten reads for each write | Only writes |
|---|---|---|
| Executing requests, with the value's read, SHA-256 and the reply's encoding | 34% | 26% |
| Writing and syncing the log | 10% | 11% |
| Finishing Stores after the sync | 4% | 7% |
| Maintenance | 4% | 4% |
| Sending, with TLS | 12% | 9% |
| The runtime's monitor thread | 11% | 9% |

The replica's own share is mostly cache and TLB misses: the index, two Go maps in each partition, the map of retained versions, and the traces of promises.

## Changes

`BenchmarkBatches` isolates that state, with 300,000 records and values of 64 bytes. Its figures are single runs on a busy machine, and include compaction.

| Change | A plain write; an edit, in µs | Share of that benchmark before; after |
|---|---|---|
| A partition holds one pending list and one promise inline, and syncs and compaction prefetch their records | 10.9; 13.8. The earlier code cannot finish the benchmark ([why](compaction-reserve.md)). | Allocation 6%; 4% |
| A Store ends the trace of its promise, while the record is in the cache | 8.7; 12.4, with the next row | 11%; under 2% |
| Retained versions are chained by sequence numbers, so expiry needs no lookup | | 7%; 5% |

A plain write no longer allocates for each request. A vote on an edited record fell from 0.93 to 0.68 µs, because its extension is prefetched.

Together with a raw system call for cached reads, in three alternated runs on 32 cores:

| Servers' µs per operation | Before | After |
|---|---|---|
| `peak` | 79.0, 79.5, 60.8 | 66.9, 53.7, 57.5 |
| `peak` with only writes of uniform keys | 499, 403, 350 | 368, 334, 353 |
| `workstations` | 356, 559, 326 | 454, 330, 345 |

The host withheld much CPU time from the first two runs of the old code, and the first of the new. In the undisturbed runs the gain is 5 to 12% at the peak, and **none is established for the other two**.

## Not built, and what stands in the way

- **Pending and retained versions in the index entry.** An entry has 80 bytes and a pending version over 200, so that would triple the index of 3.3 million records for the few that are being written.
- **The monitor thread** polls every 70 µs during each `fdatasync`. A timer slack of 300 µs for all processes gave 211 and 235 against 216 and 213 thousand operations/s, and 222 against 204 on the old code. A process cannot set that for the one thread without privileges. An asynchronous sync would avoid it.
- **For workstations the replica is about 15% of a server's time.** Sending datagrams takes 28% in the kernel, and opening cookies and sealing replies 13%. Only fewer datagrams change that.
