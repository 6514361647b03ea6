# The speed of an import

## Problem

A million new records must import at 8,000 a second, which is 125 s, in under 512 MiB. At 627407f the import step of
`scripts/measure-bulk` took 147.8 s. All times here are of that step's command and input, with the importer and nine servers on
one virtual machine with 32 cores. Its host has other tenants; "host wait" is the total time that its cores waited for the host's.

## Profile

The importer at 055f636, with 150,000 records, on a busy machine: 228 CPU-seconds and 24 GB of allocations.

| Part | CPU |
|---|---|
| Starting operations, and encoding, encrypting and sending requests | 27% |
| Reading and handling replies | 24% |
| The workers: merging, sealing and ballots | 19% |
| Background garbage collection, nine cycles a second | 8% |
| Go's scheduler | 8% |
| Batches and ledgers | 5% |
| Parsing; sorting | 4%; 2% |

The transport's write buffers are 65% of the allocated bytes. A buffer above 256 KiB is not returned to the pool, so the next one grows again.

## Options

One run each with 120,000 records, in this order. Settings applied to the importer only. The host wait is that of one or two consecutive runs.

| Change | Time, s | Importer's CPU, s | Host wait, s |
|---|---|---|---|
| None: 3 coordinators with 512 records each, 320 MiB | 14.8 | 148 | 49 |
| Pool write buffers up to 2 MiB | 11.5 | 127 | 49 |
| A limit of 432 MiB | 11.6 | 133 | 23 |
| TLS only | 11.7 | 141 | 23 |
| 6 coordinators with 256 each | 10.4 | 131 | 6 |
| 12 with 128 each | 10.2 | 125 | 6 |
| None | 11.4 | 140 | 3 |
| 6 with 512 each | 13.3 | 191 | 3 |
| 6 with 256 each, 432 MiB, and buffers up to 2 MiB | 9.7 | 119 | 0 |
| 432 MiB, and buffers up to 2 MiB | 10.3 | 126 | 1 |
| Buffers up to 1 MiB | 10.4 | 129 | 1 |

I chose six coordinators with 256 each, and a limit of 400 MiB. A coordinator runs only 128 operations while its requests queue.
The price is twice as many connections and 80 MiB. The limit's own gain in time is within the noise of these runs.

- Twelve coordinators would double the connections again for 2%.
- Larger pooled buffers gain about 8%. But servers share that constant, and I did not measure its cost in memory with thousands of connections.
- Disabling datagrams gained nothing. The profile shows that this load already uses TLS.
- I had expected parsing and sorting to matter, because the dry run took 28.8 s. But that also merges and hashes every list on one core.
  A real import starts writing after about 10 s, so I left them.

## Result

A million records, in three alternated pairs of runs. The first pair is 674f3a7 without and with the change; the others are 83e7bb6 and 45df5d3.
Every run stored all records.

| | Before | After |
|---|---|---|
| Time, s | 141.3, 146.8, 124.7 | 105.6, 107.4, 114.9 |
| Records/s | 7,079, 6,812, 8,018 | 9,474, 9,308, 8,703 |
| Peak memory, MiB | 327 to 328 | 407 to 408 |
| Importer's CPU, s | 1,211, 1,217, 1,211 | 1,005, 1,006, 1,033 |
| Whole machine's CPU, s | 2,238, 2,206, 1,960 | 1,689, 1,688, 1,711 |
| Host wait, s | 39, 269, 10 | 3, 3, 12 |

The target is met in each run. The host disturbed the first two runs of the old code, so only the third pair compares fairly: 8% less time and 15% less CPU in the importer.

With the new limit, all of `scripts/measure-bulk 100000` stayed within 401 MiB, with equal checksums.
Importing 60 lists of 3 MB, and then adding a resource to each, took at most 409 MiB.

## Limits

- **CPU.** 1,690 CPU-seconds on 32 cores are 53 s, or 19,000 records/s. In its fastest phases the import stores about 15,000 a second, on 24 cores.
- **Disk.** The nine data directories grow by 65,400 MiB, or 69 KB per record. Nine `dd bs=1M oflag=dsync` processes wrote about 1,900 MiB/s
  for the first 30 GiB, and then 460 MiB/s. Those rates allow 29,000 and 7,000 records/s.

The import alternates between about 1,000 and 420 MiB/s, and spends half its writing time at the lower rate, which is 90% of the disk's lower rate.
So this disk appears to be the main limit, and one that never exceeded 460 MiB/s would miss the target. The next large gain is to store a value once
on each server instead of twice, which changes the protocol or the storage format.
