# The server's CPU time and capacity

Release 0.4.0 took about 730 µs of server CPU for each operation of `scenarios/workstations.toml`, and one server stopped at about 55,000 requests/s
whatever its cores. The targets were 0.4 times that CPU time, and 3.5 times those requests on four cores.

Machine B is an otherwise idle 32-core AMD EPYC virtual machine. Machine Q is ten reserved cores of such a machine whose other cores were fully loaded.
Other tenants move both by about 10%, so smaller differences are not established. "Saturated" and "at 16,500/s" are `maskstore-harness saturate` on four cores.
That rate is one server's share of `workstations`. Nearly each of its requests misses the session cache.

## Result

Three alternated runs on B. Release 0.4.0 has only the harness's change for several load processes. No operation failed, and every history was linearizable.

| | 0.4.0 | Now | Ratio of the medians | Target |
|---|---|---|---|---|
| `workstations`: server µs per operation | 693, 718, 719 | 383, 401, 397 | 0.55 | 0.4: **missed** |
| Its read p99, ms | 6.0, 6.7, 4.0 | 3.3, 3.5, 3.7 | | 5: met |
| `workstations-conditional`: server µs per operation | 652, 613, 664 | 383, 452, 401 | 0.62 | |
| Its read p99, ms | 76, 51, 12 | 3.3, 5.7, 3.5 | | 5: met in two runs |
| Saturated, thousand requests/s | 42, 49, 50 | 179, 156, 193 | 3.7 | 3.5: met by the median |
| µs per request at 16,500/s | 61, 63, 60 | 27, 31, 24 | 0.44 | |
| At 1,650/s, where nothing is paced | 158, 126, 145 | 150, 155, 121 | 1.0 | |

The conditional rows also include the new write protocol. On `scenarios/peak.toml`, which uses TLS, the servers took 94, 77 and 74 µs per operation before this work, and 81, 77 and 73 after it.

## One pipeline

Connections and datagrams had separate code for expiry, admission and execution, and authorization was spread over the replica and the datagram code.
Now both call `pipeline.handleRequest`, and `protocol/access` has the one table. The replica gets a principal with the certificate's ID, which it used to recover by a type assertion.

The table is consulted twice. The pipeline knows the transport, and the replica knows the role that remains while a restarted server may lack a revocation.
That role can change while a request is delayed, and the simulator calls the replica without a transport.

Only datagrams move a slow read to another goroutine. A connection has its own, and concurrent reads would evade its limit on unsent replies.

## Where the time went

At 16,500/s a request took 55 to 59 µs, and about 20 when the server was saturated on one core. The difference was waking threads:

- A datagram wakes the runtime's poller, and the woken thread wakes a second one to search for work.
- The first `pread` or `fdatasync` after an idle moment wakes the runtime's monitor thread, which then polls every 20 µs.
- About 600 group commits a second each cost several context switches and a disk request.

## Each change by itself

| Change | Measurement | Without | With |
|---|---|---|---|
| Poll the socket every 1 ms | µs per request at 16,500/s, Q, one run each, during other load | 58 | 38 |
| Then group commits up to 5 ms apart | The same | 38 | 33; 27 on a calmer machine |
| Helpers read the same socket | Thousand requests/s saturated, Q | 43 | 142 to 156 |
| No lock around `recvmmsg` | The same, two runs | 138, 156 | 168, 184 |
| Up to 64 MiB between collections | The same | 138, 156 | 149, 169 |
| Segmentation offload | The same with values of 8 KB | 83, and one run lost requests | 107, 104 |
| | With 2 KB, one run | 138 | 144 |
| Retained versions in blocks | Bytes allocated by `BenchmarkWrite`; its time did not change measurably | 1,830 | 930 |

Three small changes were not measured by themselves. Each removed about 1% of a profile: a cookie opens with one allocation,
a fragmented payload is hashed once, and an unfragmented datagram takes no lock.

## When to pace

The prototype paced whenever a poll collected over two datagrams. Eight callers that each wait for their reply would then stay at 8,000 requests/s for ever.
A delay collects work only from clients that do not wait for each other, so the server counts **distinct clients**: 128 within 40 ms.
It polls at least once for every 32 expected datagrams, so even 128 closed-loop clients lose at most a quarter of their rate (computed).
The first threshold, 64 within 20 ms, lay exactly at the 64 clients of the comparison with etcd.

The group commit waits for eight expected Stores instead of a fixed 5 ms. A server with many writes thus keeps the interval of 1 ms.
The price at 16,500/s is 0.8 ms at the median read and 4 ms at the median write. The round trips between sites are 2 to 30 ms.

Pacing costs a hot record's reads 1 to 3 ms at the p99. These are three alternated runs of `mass-casualty` on B, shortened to 12 s. The host disturbed the second run without pacing.

| | Never busy | Paced |
|---|---|---|
| Read p99 of the hot record, ms | 38.4, 192, 33.3 | 39.3, 37.6, 36.6 |
| Its write p99, ms | 170, 284, 168 | 173, 173, 171 |
| Server µs per operation | 1,371, 1,315, 1,345 | 833, 827, 768 |

`scenarios/busy-faults.toml` pauses and kills busy servers, and then kills all. Its history was linearizable with and without pacing, no operation failed, and the servers were active after 4 s in both.

## The prototype's p99

The prototype had a read p99 of 4 to 63 ms, against about 4 without it. The guess was that its raw system calls delayed garbage collection in the server. That was wrong:

| Prototype's servers, read p99 in ms | Three runs |
|---|---|
| `saturate` at 16,500/s, Q | 1.7, 1.8, 1.7 |
| `workstations` from eight load processes, B | 3.6, 3.6, 3.9; release 0.4.0 has 3.6, 3.6, 4.1 |
| From one load process | 108, 74, 95 |
| From one load process that may keep 2 GiB of garbage | 111, 85, 55 |

The tail is in the single load process, which holds 1,000 clients. Its collections take 10 to 30 ms, but fewer of them did not remove the tail, so its cause there is not isolated.

The product still avoids raw calls that block. Its loops sleep in ordinary system calls, so the runtime can take their processors at any time.
They yield every 9 ms, because the monitor otherwise takes the processor and resumes its polling.

## One socket, not one for each core

The prototype opened one socket for each core with `SO_REUSEPORT`. That divides every batch at any load, cannot spread one busy client,
and lets a second process bind the port. Adding sockets on demand moves clients between them in the middle of a message.
With one socket, a helper starts after two full batches and ends at the first that is not full. The session cache, the replay cache and the reassembly are shared.

Helpers can reorder a client's requests, as a network can. A Commit that overtakes its Store is lost, which costs the next read a second round.

The runtime's poller wakes a thread for each datagram on a registered socket, even if no goroutine waits. So the socket is in an epoll instance of its own, which is registered instead.
The first version lost a wakeup: `EPOLL_CTL_MOD` signals nothing if the socket is still on the instance's ready list. The loop now reads once more after it enables the watch.
`TestServerSocketAnswersAcrossChangesOfItsPaceAndReleasesItsPort` found that.

## What failed or was rejected

| Attempt | Result |
|---|---|
| Wait in `poll` instead of the runtime's poller at low rates | 159 against 129 µs at 1,650/s, and 342 against 337 at 500/s. An earlier run had shown the opposite. |
| Read cached values with a raw `preadv2(RWF_NOWAIT)` | 94 to 127 against 113 to 141 µs at 1,650/s. Removed, because the call can start readahead, and a hung disk would then block every collection. |
| Check a segment's link with `statx`, without timestamps | 94 to 127 against 114 to 141 µs. Removed. |
| Poll every 2 ms | `workstations`, B: 484, 448, 402 against 478, 503, 461 µs, at a read p99 of 4.6 to 7.7 ms |
| Group commits 8 ms apart | 477, 447, 391 µs, and 3 ms more for a write |
| A large heap at every load | 478, 503, 461 µs against 420, 447, 442. So the heap grows only above six collections a second. |
| A session cache of 16,384 | 394, 441, 403 µs, but only because the scenario has 1,000 clients. 500,000 would need 1.5 GB on each server. |
| ChaCha20-Poly1305 for sessions, which needs no key schedule | Saturated 160, 161 against 138, 156 thousand; 28, 25 against 30, 27 µs at 16,500/s. A miss takes 0.9 instead of 1.8 µs and 64 instead of 2,750 bytes, but a hit 0.9 instead of 0.3 µs. Servers would need both ciphers, and new clients could not use old servers. |
| Group commits 4 ms apart while clients report over 5 ms of queueing | `peak`, B: 161, 155, 184 against 137, 149, 176 thousand operations/s, at 80, 77, 73 against 89, 77, 75 µs of server CPU. With 4 ms at every load: 73, 75, 65 against 81, 77, 73 µs. Promising, but within the noise. |
| Move reads to goroutines from 40 µs instead of 200 | With nine tenths of the log evicted, on one core: read p99 7 and 11 against 15 ms, for 20% more CPU |

## Overload

At twice the peak of separate workstations, 120 to 134% of the peak succeeds, but only about a fifth of its writes ([figures](figures-0.7.0-one-machine.md#overload)).
Those runs included the 4 ms group commits of the table above. Admission restrains only a dominant record or client, so an even load queues until requests expire.
Half of the requests then move to TLS, because their clients have 32 outstanding.

Shedding was designed and not built. A refusal saves little, because most of a read's cost is its datagrams and its session. Random drops would starve writes too, which need eight members twice.
All servers could drop the same clients before decrypting, by a hash of the source address that rotates with the wall clock. But those clients repeat their requests
until their deadline, and then bypass the rule over TLS. So a fix must also make clients give up early, which [the congestion window](overloaded-servers.md) does.

## Remaining distance

A program with the same datagram sizes, cryptography and durable log, but no protocol logic, needed 10.7 µs per request at this rate, and answered 389,000 a second on four cores.
It ran on another machine, and its load polled, so its replies woke no thread. The server is 2.5 times above that CPU time, and has 0.46 of that capacity.

The profile of `workstations` on B is flat:

| Share of the servers' CPU time | % |
|---|---|
| `sendmmsg` | 32 |
| Of those, delivery to the clients' sockets and waking them, which only loopback charges to the server | 20 |
| Replica, including 4 for reading values | 15 |
| Group commits | 13 |
| Sealing and opening datagrams | 9 |
| Finding the session, at about half of the miss rate of a large fleet | 7 |
| `recvmmsg` | 4 |
| Sleeping between polls | 4 |

Reaching 0.4 needs another 28%. ChaCha20, polls every 2 ms and group commits every 8 ms might give that together, but the second costs the read p99 its target.
Fewer packets for each operation, now about 29, would lower every row.

On the TLS path, the profile of a scaled-down `peak` is flat too: 20% group commits, 13% writing replies, 13% lookups, 9% Stores, 8% compaction and other maintenance.
Nothing here changed it measurably. Three alternated runs put its servers at about 71 µs per operation, against 55 for release 0.4.0. [A later analysis](peak-throughput.md) has the causes, and removed that difference.

A value cache and a log with `O_DIRECT` were not built. Their prototypes saved 6% in `workstations`. With nine tenths of the log evicted, a request costs 1.6 times as much
([figures](figures-0.7.0-one-machine.md#one-server)), and a cache of the process's own would take that memory from the page cache, which already holds the values.
