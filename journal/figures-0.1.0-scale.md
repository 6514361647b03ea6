# Release 0.1.0 on separate machines

Measurements of 240 and 1,000 servers on separate machines. Each is a single run. Every run whose history was checked is linearizable, the failed ones too.
[Capacity](../docs/capacity.md) turns the figures into sizing rules, and [the journal](scale-bottlenecks.md) has the bottlenecks and two runs that were stopped.

| Target | Result |
|---|---|
| Contract load for 10 minutes with faults: no wrong answer, no failed operation | Met, with 18,000 workstations |
| Read p99 within 1.25x of the run without faults | Met overall: 0.97x and 1.20x. For faulty groups, met with two sites lying; not established with pauses. |
| 40,000 workstations | Met at two thirds of the contract load, for 70 s. **Missed** at the full load: 11% of operations failed. |
| Power loss of every server loses no acknowledged write | Met. Service returned in 12 s for pooled clients, but **not within 90 s** for 18,000 workstations. |
| Ten times the contract load | Met for 25 s, with a read p99 of 309 ms |
| CPU per operation at 1,000 servers within 1.25x | Met, with few records |
| Memory, balance and the restart of one server | Met |

## Hardware and method

| Machines | Cores each | Run |
|---|---|---|
| 60 | 6 | One site each: 4 servers with `GOMAXPROCS=2`, 20,000 file descriptors for each, and `net.ipv4.tcp_fastopen=3` |
| 88 | 4 | The clients |
| 2 | 4 | One repair agent each |
| 1 | 8 | The collector |

They are AMD EPYC virtual machines with 4 GiB of memory per core, on shared hosts, and their speeds may differ by a factor of 2. An fsync takes under a millisecond.
Servers and clients are spread evenly over four regions, with an emulated round trip of 2 ms within a region and 8, 10, 12, 18, 22 or 30 ms between two.

The machines are joined by tunnels that use their cores, so the network is slower than a real one. A machine's tunnel is one thread, which at the contract load is already
more than half busy on the machines with the hottest records. The misses on this page occurred with saturated tunnels or load machines; the servers had CPU to spare.

Unless stated, the cluster has b=2, n=9 and 8 million records of 2 KB on average, keys are Zipf-distributed, and 1 operation in 11 is a write.
A workstation is a client with its own connections and state, although all share one certificate. The commands are those of the harness's
[distributed mode](../docs/harness.md), with `--set cold_start=true` for workstations and a start time late enough for them to connect.
The check allows for a clock error of about 2 ms on average, and 10 ms in the power loss with workstations.

## Contract runs

30,000 reads/s and 3,000 writes/s, and every 20 s a burst of 200 writers on one record. Latencies are in milliseconds, from the scheduled arrival.

### 18,000 workstations

With `--set workloads.0.clients=18000`, every workstation stays connected to every server. The 4.3 million connections open in about 35 s.

| | No faults | Two sites forge | One site forges, and a server is paused for 20 s each minute |
|---|---|---|---|
| Scenario | `contract.toml` | `contract-two-sites-lying.toml` | `contract-lying-and-paused.toml` |
| Commit | 92e24b6 | 92e24b6 | 19347fd |
| Measured time | 60 s | 10 min | 10 min |
| Operations checked | 2.5 million | 22.1 million | 22.0 million |
| Failed | 0 | 0 | 0 |
| Read p50 | 15.1 | 16.7 | 17.1 |
| **Read p99** | **60.2** | **58.6** | **72.1** |
| Read p99.9; maximum | 138; 1,367 | 79; 241 | 188; 1,329 |
| Read p99, groups with a faulty member | 43.1 (the groups of those two sites) | 40.3 | 71.2 |
| Read p99, ten hottest records | 73.9 | 72.6 | 88.9 |
| Write p50; p99 | 38; 89 | 40; 82 | 41; 124 |
| Waited for a handshake | 0.006% | 0.000% | 0.000% |
| Cores: all servers; all clients; both agents | 51; 50; 0.3 | 52; 51; 0.5 | 52; 52; 1.1 |
| Liars named by the agents | | 8 of 8 in 1.2 s | 4 of 4 in 9.2 s |

![Latency over time while two sites forge](images/contract-two-sites-lying.svg)

![Latency over time while one site forges and servers are paused](images/contract-lying-and-paused.svg)

About 2% of reads took three rounds, because they met a write in flight, and these set the p99. The later [restart run](#memory-balance-and-restart), at 41e4fc3,
had almost none, and a read p99 of 45.5 ms.

The third run's faulty groups have no reference of their own. Their p99 is 1.18x that of all groups without faults, and 1.65x that of the two sites' groups.
That run followed an overload and a restart of the cluster. Its p99 per second was about 80 ms for seven minutes and then about 57 ms, under the same faults; the cause is not known.
Its read-back had to retry a few keys.

### 40,000 workstations

A server with 20,000 descriptors keeps 19,000 clients connected, and [detaches](../docs/wire-protocol.md) the others' TLS sessions. All 9.6 million sessions open in about 80 s.
More descriptors would avoid that; these machines did not allow them.

| | 22,000 operations/s; two sites forge in the second half | 33,000 operations/s; no faults |
|---|---|---|
| Scenario | `contract-two-sites-lying.toml --set workloads.0.rate=22000 --set warmup=15s --set duration=70s --set faults.0.at=50s` | `contract.toml --set duration=60s` |
| Commit | 41e4fc3 | 19347fd |
| Failed | 0 | **10.8%** |
| Read p50; p99 | 24.0; 68.1 | 39; timeout |
| Median of each second's read p99, before and with the faults | 62.5; 69.3 | |
| Write p50; p99 | 53; 118 | 95; timeout |
| Waited for a reconnect | 97% | 85% |
| Reattachments per second; TLS handshakes per second | 81,000; 20 | 114,000; 760, as the load began |
| Cores: all servers; busiest server; all clients | 70; 0.7; 94 | 86; 0.9; 127 |

An operation counts as having waited if any reply that arrived before its result needed a new connection, so the share is an upper bound.

At the full load, the reconnects' packets saturated the tunnels of the machines with the hottest records. The overload then sustained itself, because replies about a record
grow with its unfinished writes: the hottest record was still unreadable a minute after the load had ended. When every server was killed after a second such overload, catch-up took 135 s.

## Power loss

Every server machine lost its processes and its unsynced writes at once, at 33,000 operations/s, and its servers were started again within 5 s. Commit 41e4fc3.
Afterwards every key that had been written was read back.

| | 88 pooled clients | 18,000 workstations, uniform keys |
|---|---|---|
| Acknowledged writes lost; undecided records | 0; 0 | 0; 0 |
| Time without any success | 5.5 s | 8.3 s |
| From their start until 95% of the servers were active; until all were | 10 s; 22 s | At most 12 s; at most 52 s |
| From the power loss until latency was normal | 12 s | **Not within the remaining 90 s of load** |
| Failed operations | 1,535 | 2.3 million: 99% of the arrivals at first, and 42% at the end |

The workstations' delay is the time to replace 4.3 million TLS sessions while their operations retry. Their redials saturated the load machines, each of which ran 205 of them,
and nine handshakes in ten failed. In that run one server was already down, and its machine's tunnel congested, before the power loss.

## Pooled clients

One client on each load machine, from `contract-pooled.toml --set workloads.0.clients=88 --set warmup=10s`, at commit 41e4fc3. No operation failed.
The last two columns are **at reduced scale**: new clusters with 9,000 records on each server, and `--set workloads.0.key_distribution=uniform` so that the load per server is equal.

| | Ten times the contract load | 240 servers | 1,000 servers |
|---|---|---|---|
| Operations per second | 330,366 | 32,987 | 137,413 |
| Records; measured time | 8 million; 25 s | 240,000; 20 s | 1 million; 20 s |
| CPU per operation: servers + clients + agents | 305 + 252 + 9 = 566 µs | 1,294 + 1,064 + 6 = 2,364 µs | 803 + 502 + 16 = 1,320 µs |
| Read p50; p99 | 72; 309 ms | 12.6; 31.6 ms | 60; 157 ms |
| Write p50; p99 | 124; 273 ms | 35; 67 ms | 146; 325 ms |
| Each agent: cores; peak memory | 1.6; 509 MiB | 0.1; 77 MiB | 1.1; 178 MiB |
| Signed map | | 13 KB | 54 KB |

The 1,000 servers share the same 60 machines, 16 or 17 on each, and were all active 8 s after their start. CPU per operation is 0.56x that of 240 servers, probably because
busier machines spend less on waking threads; it does not show that a larger cluster is cheaper. In the first and last columns a server machine's tunnel carried three times
the traffic of the middle one, and the latency includes its queue.

## Memory, balance and restart

| Case | Result | Target |
|---|---|---|
| Resident memory of a server with 300,000 records and no client | 98 to 112 MiB | 256 MiB |
| With 18,000 idle connections | 281 to 288 MiB | 537 MiB |
| The largest correct server during the 10 minutes with two sites forging | 436 MiB | 537 MiB |
| The same with 40,000 workstations | 590 MiB | 881 MiB |
| Records on the fullest of 240 servers, over the mean | 1.06 | 1.15 |
| One server killed and started under the contract load: until it was active | 5 s | |
| Until 99.9% of its 18,000 clients were connected again; until all were | 20 s; 29 s | 30 s |
| Operations that failed meanwhile | 0 | 0 |

The first two rows are from one server, sampled in several runs. The restart ran `contract.toml --set warmup=5s --set duration=35s` at commit 41e4fc3.
[Storage](../docs/storage.md) has an empty server and one with ten times the records, and [Configuration](../docs/configuration.md) the balance at 1,000 servers.
