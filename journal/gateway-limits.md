# The gateway's limits and readiness

[One memory for all requests](#one-memory-for-all-requests) describes the current design. The sections before it describe the one that it replaced, up to 0.4.0.

## Problem

One semaphore of 512 operations was the only limit, and a request held its unit while it waited for its caller. 512 PUTs of 4 MiB crashed the gateway under a cap of 2.5 GiB,
because the client copies a value into each member's queue. Sixteen callers that did not read their batch responses took all 512 units for 131 s.

## Reads have no known size

| Option | Result |
|---|---|
| Reserve 4 MiB for every read | 24 reads at a time: by calculation 800 a second at 30 ms. |
| Read, and drop a large value if there is no memory for it | Built first. The transfers themselves are unbounded: eight batches reached 520 MiB, and each value crossed the network twice. |
| Adapt the concurrency to recent sizes | No bound when small values are followed by large ones. |
| **Reserve 4 MiB if that needs no wait. Otherwise ask only for a small value, and queue if it is large.** | Small values never wait. A large one costs one more round under load and in batches. |

A batch reserves in the order of its keys. In any other order, results that cannot be sent yet can hold all the memory that the next one needs.

## Stalled callers

| Option | Result |
|---|---|
| Shorter fixed timeouts | Punish a slow link that harms nobody, and still block others for that long. |
| Spool bodies to disk | Isolates fully, but needs encryption and a second budget, and `/tmp` may be memory. |
| Reserve as bytes arrive | Hundreds of partial uploads fill the budget, and none can finish. |
| **Reserve after the first 32 KiB, and cut off a caller that is slow while another waits** | A large request can still wait 2 s. |

In a FIFO queue, 600 stalled callers would be cut off 24 at a time, for 50 s. Their memory therefore goes to the newest waiter.
What remains: 24 callers that each move just over 64 KiB a second hold the budget for a minute, and 4,096 connections that all stall with full headers and small values can exceed 512 MiB.

## Measurements

All are single runs on a 32-core machine at a load average of 25 to 120 from other work, so the times are noisy. Peak resident memory of a fresh gateway against ten servers; every request succeeded:

| Concurrent requests | MiB | Seconds |
|---|---|---|
| 512 PUTs of 4 MiB | 393 (454 with a heap limit of 400 MiB, not 352) | 48 |
| 512 callers, two GETs of 4 MiB each | 284 | 6 |
| 16 batches of 100 such values | 381 | 14 |
| 512 callers, four PUTs of 130 KB each | 358 | 7 |
| With two servers paused: 64 PUTs; 512 GETs | 378; 277 | 6; 6 |

With 3,000 callers stalled in their headers, 512 in an upload or 16 in a batch, other requests were served at once. Behind 16 stalled batches of 4 MiB values, a 4 MiB GET took 1.7 s.

Median milliseconds of one caller against nine servers, with the three variants alternating at random for each request:

| | Release 0.1.0 | Its gateway on today's client | With the limits |
|---|---|---|---|
| GET, 2 KB | 2.78, 1.33 | 2.76, 1.34 | 2.75, 1.37 |
| PUT, 2 KB | 11.3, 3.98 | 10.5, 3.76 | 10.5, 3.84 |
| Batch of 100, 2 KB | 6.1, 6.0 | 7.4, 7.2 | 7.9, 6.7 |
| GET, 4 MiB | 33, 38, 33 | 27, 35, 36 | 29, 30, 28 |
| PUT, 4 MiB | 84, 73, 74 | 66, 75, 80 | 79, 80, 70 |
| `get` command, 2 KB and 4 MiB | 23.4 and 61 | | 24.2 and 63 |
| `put` command, 2 KB and 4 MiB | 28.2 and 161 | | 28.0 and 168 |

The limits' cost is within the noise. Batches have become slower with the client, under either gateway. A PUT with `If-Match` took 2.6 times a plain one at 2 KB, and 3.1 times at 4 MiB.

## Readiness

`/readyz` checked only the audit log, so a gateway with a revoked certificate was ready.

| Option | Result |
|---|---|
| Judge by recent operations | A gateway that is not ready gets none. |
| Read one record | Shows a read quorum of one partition, and no write quorum. |
| Write a record | Puts probes into the data. |
| Require a write quorum in every partition | One stalled partition would take all gateways out of their load balancer. |
| **Query the members of 15 partitions, and require a write quorum in 8** | Covers revocation and a cut network. Expiry and a missing value key are checked locally. It does not see servers whose disks are full. |

## Under a limit, and behind nginx

Single runs of a static binary on a loaded machine, with an `RLIMIT_DATA` of 512 MiB on the gateway. That counts mapped memory, so it is stricter for the heap than a memory cgroup, which was not tried. No gateway crashed.

| Case | Peak resident MiB |
|---|---|
| **At 95a70ca, with 40 servers** | |
| The large-record patches of gateway-9 | 181 |
| PUTs of 4 MiB with 8 servers paused, by 3 and by 64 callers | 331; 364 |
| 4,096 stalled connections with full headers | 356 |
| A record grows to 4 MB under 200 callers' patches | 330 |
| 64 patches whose copies grow their records | 358 |
| 24 patches of 3.9 MB | 346 |
| 500 patches with paths of 51 tokens; four with 1,000 paths of 991 | 326; 333 |
| 48 DELETEs of large records, with request IDs, beside 48 PUTs of 4 MiB | 361 |
| **Only on earlier code** | |
| PUTs of 4 MiB with 20 of 100 servers paused and 32 callers, at once and after 6 s without traffic | 368; 360 |
| 60 patches whose copies follow a `test` | 360 |
| 4,000 reads with a frozen audit disk | 255 |

Only four writes at a time may outgrow their reservations, so two cases had timeouts: 185 of 600 requests on the growing record, and 34 of the 64 patches with copies. A second run had 92 and none.

Behind nginx with Debian's `http` settings and default proxy settings, at 95a70ca, 28 callers ran the manual's edit loop on 12 lists through two gateways. Four more sent patches, and four plain PUTs.
The gateways were killed seven times, and paused five times for up to 65 s. nginx logged 93 failed attempts of a PUT.
Of 12,944 acknowledged edits, 4,950 patches and 5,807 plain PUTs, none was lost, no entry was added twice, and no read was stale. Without request IDs, six kills at 81f021f gave ten violations, among them [duplicates](bugs/repeated-write-gets-412.md).

## One memory for all requests

Release 0.4.0 had five memory budgets and three semaphores, each added for one bug. Three faults came from what lay between them:

- Together they allowed more than the process had, and small patches reserved nothing ([clients12-lead-2](bugs/combined-limits-exceed-data-limit.md)).
- Reads waited for the audit log outside every limit, even after their connections were closed. With a stalled disk at 5,500 operations a second, the gateway reached 757 to 1,010 MiB.
- Operations without a quorum held the 512 slots for their 10 s. With 15 of 60 sites cut off, 72% of the reads failed, although 99% of the records were readable.

`limits.Memory` now holds one total. Each class of reservation has a guaranteed part and borrows from the rest, which the open connections reduce.
A small operation reserves the 128 KiB that it may receive, so the limit on operations is memory too. A value stays reserved while it waits for the audit log, and that wait ends with its connection.

### Sharing

| Option | Result |
|---|---|
| One queue for all bytes | Uploads hold their bodies while they wait for the memory of their copies, which deadlocks. Small reads would wait behind large values. Not built. |
| Fixed parts that add up to the total | Every part would be about half as large as before, also when the others are unused. Not built. |
| Shared memory goes to the classes in a fixed order | Built first. Sixteen stalled batches of large values took all of it, and a new batch then waited longer than the 2 s of `TestStalledCallersDoNotBlockOthers`. |
| **A class may borrow 16 times what is still free** | One class can get 94%, and competing classes approach equal shares. That test still failed in 3 of 30 runs, when the large reads came first. |
| **A batch waits only for four reads, and takes the other 28 if they are free** | The guaranteed part admits 22 batches instead of 2. The test passed 60 of 60 runs. |

### The size of a value

Members state the size of their value in each Read reply, and the (b+1)th highest cannot be inflated. A limited read therefore learns the size in its first round.

| Option | Result |
|---|---|
| Wait for memory inside the call | A write may have its record's turn, for which the holders of that memory wait. 0.4.0 needed an overdraft and a semaphore for that. |
| End the read, reserve, and read again | Built first. A GET of 1 MB sent 22 requests instead of 13, and took 1.23 to 1.35 times as long as in 0.4.0. |
| **Reserve without waiting, and continue the same read** | 13 requests again. Only if memory is short does the call end, wait outside its timeout, and start again. A PATCH needs no preliminary read. |

A batch still reads a large value twice, and reserves 4 MiB for it. It must reserve in the order of its keys, so it cannot ask again for a record that has grown.
A write that needs a large current value repeats its first round.

Part of that slowdown was garbage collection. Without the buffer of recent audit entries the heap is small, so large values start collections more often.
With `GOGC=400` for both releases, the ratio for that GET fell from 1.04–1.22 to 1.01–1.08 on two cores. The gateway now sets that value; the memory limit still applies.

### Operations without a quorum

| Option | Result |
|---|---|
| Release a stalled operation's slot, as the client does | Each stalled read may hold a value of 128 KiB, so 4,096 of them would need 512 MiB. Not built. |
| A shorter timeout under load | It also ends operations that are only slow, so an overloaded gateway would finish none. Not built. |
| **End a stalled operation while another waits, beyond a protected share** | Stalled means much slower than the recent successes of its class. Without that comparison, `TestSlowClusterKeepsItsThroughputUnderOverload` fails. |

**Readiness** asked for write quorums in 8 of 15 partitions. With a quarter of the sites cut off, only 52% of the partitions have one, so `/readyz` failed in 9 of 20 random cuts, on all gateways alike.
It now asks for read quorums, and failed in none of the 20. The cost is that a gateway that alone has lost half of the sites stays ready, and fails most writes.

### Results under faults

These are single runs of real processes on ten cores, with 2 KB values and one write in eleven operations unless the row says otherwise.

| Case | 0.4.0 | Now |
|---|---|---|
| Failed reads with 15 of 60 sites cut off, at 5,500 operations a second. The Go client has 1.2%. | 72% | 1.2% with plain PUTs; with request IDs, 1.1% under ballots and 1.3% without |
| Peak resident memory at that rate while each fsync takes 15 s | 757 to 1,010 MiB | 222 MiB, and 343 MiB with `GOGC=400` |
| `BenchmarkGatewayAtAllLimits` with 3,000 stalled uploads of 32 KiB, under `ulimit -d` of 512 MiB | Crashed in 2 of 2 runs on two cores | No crash in 4 runs; at most 412 MiB mapped and 277 resident |
| The same with 3,600 of 6 KiB | 501 MiB mapped on two cores; another run failed | No crash in 4 runs; at most 417 MiB mapped and 280 resident |

In the first two of those four runs with 3,000 uploads, about 32,000 requests failed. Each new upload held slightly more than the stalled ones, and so was the connection to be closed.
Closing the oldest of the large holders instead left 224 and 287 failures, against 11,043 and 19,429 successes. The limit of the connections' bytes fell from 96 to 64 MiB, to leave slack.

Without ballots, a PUT with a request ID is a conditional write, and 500 of those a second saturated the ten cores: the median read took 307 ms before the cut, against 19 ms under ballots.

### Cost of the redesign

The table compares the gateway of 0.4.0 with that of 2044f50, which also has the new audit log. Each had its own cluster of nine servers without ballots, and every write had a request ID.
Requests alternated between the two, on ten cores of an AMD EPYC virtual machine whose disk was shared. Times are the middle of three runs' medians, in milliseconds, and the ratios are those of each run.
The command is `BASELINE_BINARY=... go test ./test/e2e -run '^$' -bench GatewayRequests -benchtime 1200ms`.

| Request | One caller | Ratios | 32 at once | Ratios |
|---|---|---|---|---|
| GET, 2 KB | 2.3 → 2.2 | 0.88, 0.93, 0.95 | 5.7 → 4.7 | 0.77, 0.82, 0.83 |
| GET, 70 KB | 2.9 → 2.8 | 0.90, 0.90, 0.96 | 14.4 → 14.2 | 0.85, 0.94, 0.99 |
| GET, 1 MB | 10.1 → 9.2 | 0.91, 0.92, 0.92 | 89.7 → 86.3 | 0.96, 1.00, 1.05 |
| Batch of 32, 2 KB | 5.0 → 4.2 | 0.79, 0.82, 0.85 | 45.5 → 35.6 | 0.73, 0.78, 0.89 |
| Batch of 32, 70 KB | 20.1 → 18.1 | 0.90, 0.96, 0.96 | 138 → 136 | 0.90, 0.94, 1.06 |
| Batch of 32, 1 MB | 537 → 433 | 0.59, 0.85, 1.12 | 2,297 → 1,659 | 0.65, 0.73, 0.75 |
| PUT, 2 KB | 10.3 → 9.4 | 0.91, 0.92, 0.99 | 35.4 → 29.4 | 0.79, 0.93, 1.05 |
| PUT, 70 KB | 16.8 → 14.1 | 0.83, 0.90, 0.93 | 132 → 92.8 | 0.70, 0.79, 0.88 |
| PUT, 1 MB | 74.1 → 59.9 | 0.76, 0.77, 0.81 | 916 → 786 | 0.82, 0.85, 0.86 |
| PATCH, 2 KB | 10.9 → 10.7 | 0.97, 0.98, 1.00 | 34.5 → 31.5 | 0.90, 0.91, 0.94 |
| PATCH, 70 KB | 18.9 → 18.6 | 0.96, 0.98, 0.98 | 120 → 129 | 1.00, 1.04, 1.07 |
| PATCH, 1 MB | 148 → 127 | 0.86, 0.90, 0.97 | 1,305 → 1,442 | 0.93, 1.05, 1.14 |

The rows that take over 0.3 s have only one or two samples in each run. Alternating whole runs instead of requests had failed: the same binary differed by a factor of 2.5 between runs.
