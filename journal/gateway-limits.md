# The gateway's limits and readiness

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
Of 12,944 acknowledged edits, 4,950 patches and 5,807 plain PUTs, none was lost, no entry was added twice, and no read was stale. Without request IDs, six kills at 81f021f gave ten violations, among them [duplicates](bug-repeated-write-gets-412.md).
