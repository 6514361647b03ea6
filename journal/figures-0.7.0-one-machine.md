# The runs on one machine that the manual of 0.7.0 stated

Figures for one machine; [Scale](../docs/scale.md) has those for clusters of machines.

All runs use an otherwise idle 32-core AMD EPYC virtual machine on a shared host, loopback, one disk, fsync and encryption.
Unless stated: nine servers at b=2, 64 clients in one load process, 100,000 incompressible values of 2 KB, Zipf 0.99, ten reads per write. The harness checks every answer and every key's
history. Latency runs from the scheduled arrival, and CPU includes the clients. Other tenants of the host move the figures by up to a factor of two, and the p99 by more,
so compare only within one table.
The runs predate the servers' clock readings and the shared disk positions. [The journal](where-the-time-goes.md) has later ones.

## Targets

| Case | Target | Result |
|---|---|---|
| [Peak](#against-etcd) operations/s; CPU per operation there | 3 times etcd; a third of etcd | Missed: 1.9 times; 1/1.8 |
| Read p99; write p99, at 33,000/s | A seventh of etcd; half of etcd | Missed: 1/3.7; 1/1.7 |
| 200 writers on one record | 0.65 times etcd's writes/s | Missed: 0.44 |
| [Twice the peak offered](#overload) | 80% of the peak succeeds | Met, except in one of three runs behind a queue, which had 79% |
| Read p99.9 in the second of [a pause or a kill](#a-fault-under-load), at 70% of the peak | Twice the healthy one | Met in five runs. In a sixth, the host took so much CPU time that operations failed without a fault. |
| Read p99 with two servers [lying](#lying-servers) | 1.25 times that with them stopped | Met for three behaviors on an idle machine. Most others were measured once, or not on this release. |

## Against etcd

etcd 3.7.4 has five members, mutual TLS and [tuned settings](../comparison/etcd/README.md). maskstore has its defaults.
The two systems ran alternately, three times each. Each cell lists the runs in order, with the median in bold. A ratio above 1 favors maskstore.

```sh
go -C comparison/etcd run . --set duration=4s --set processors=16
```

| Case | Figure | maskstore | etcd | Ratio |
|---|---|---|---|---|
| Peak, 8,192 outstanding | Thousand operations/s | 153, 214, **212** | 87, **113**, 118 | 1.9 |
| | CPU per operation, µs | 158, **125**, 124 | 270, **224**, 213 | 1.8 |
| The same with uniform keys and conditional writes | Thousand operations/s | 194, **195**, 206 | 102, 99, **101** | 1.9 |
| | CPU per operation, µs | 133, **132**, 127 | 247, 252, **248** | 1.9 |
| 33,000 operations/s | Read p50, ms | **1.2**, 1.0, 1.4 | 9.5, **8.8**, 8.1 | 7.2 |
| | Read p99, ms | **5.1**, 4.9, 18.1 | 21.6, **18.9**, 17.1 | 3.7 |
| | Write p99, ms | **8.5**, 7.6, 27.7 | 17.1, **14.2**, 13.7 | 1.7 |
| | CPU per operation, µs | **686**, 695, 680 | **650**, 655, 649 | 0.9 |
| 200 writers and 200 readers on one record | Writes/s | **7,297**, 6,601, 7,676 | 15,906, **16,542**, 16,542 | 0.44 |
| | Read p50, ms | **18.9**, 19.6, 17.1 | 17.4, **15.9**, 15.0 | 0.8 |

Every history was linearizable, and none of maskstore's 8.2 million or etcd's 5.0 million operations failed.

[The journal](peak-throughput.md) compares the peak with earlier versions, and has each change's own gain and the distance to the hardware's limit.

## One server

```sh
go build -o bin/ ./cmd/...
bin/maskstore-harness run scenarios/workstations.toml
taskset -c 8-23 bin/maskstore-harness saturate --server-cores 0,1,2,3 --duration 2s --rates 0,16500,1650
```

Each cell lists three runs on an otherwise idle AMD EPYC machine. In `workstations`, 1,000 clients send 13,750 operations/s to ten servers, which makes each one [busy](../docs/architecture.md#a-busy-server).

| Scenario | Server CPU per operation, µs | Read p99, ms | Write p99, ms |
|---|---|---|---|
| `workstations` | 401, 366, 369 | 3.7, 3.4, 3.4 | 10.7, 9.7, 9.7 |
| `workstations-conditional` | 426, 370, 390 | 4.1, 3.4, 3.5 | 11.6, 10.7, 10.8 |

[`saturate`](../docs/harness.md#one-server) loads one server on four cores. The last two rows add `--records 200000 --cached-share 0.1`, so that about nine in ten values come from the disk.
That disk is virtual, and its host may cache it.

| Data | Offered | Thousand requests/s | CPU per request, µs | Read p99, ms |
|---|---|---|---|---|
| In the page cache | 1,650/s | | 129, 113, 120 | 0.6, 0.4, 0.4 |
| | 16,500/s | | 24, 22, 23 | 2.3, 1.9, 1.8 |
| | Saturated | 164, 180, 187 | 23, 20, 19 | |
| Mostly on the disk | 16,500/s | | 36, 38, 34 | 4.0, 4.6, 3.7 |
| | Saturated | 82, 87, 84 | 32, 30, 31 | |

[The journal](server-speed.md) compares such figures with earlier versions and with the hardware's limit.

## Overload

```sh
bin/maskstore-harness run scenarios/overload-open.toml --set duration=4s --set processors=16
```

Each of three runs measures its own peak first, and then offers twice as much. The host took about an eighth and a tenth of the machine's CPU time in the first two.

| Scenario | Share of the peak that succeeds | Highest memory of the load process |
|---|---|---|
| `overload-open` | 87%, 84%, 95% | 4.5 GiB |
| `overload-queue`: a FIFO queue in front of the callers | 85%, **79%**, 88% | 2.1 GiB |

That memory includes the recorded history, a goroutine for each waiting call, and up to 2 GiB of garbage.

In `overload-workstations`, 500 separate clients with a timeout of 4 s overload ten servers that share three cores and hold 5,000 keys. These runs predate [shedding by the servers](../docs/transport.md#overload), so the excess failed in the clients.
More succeeds than in the closed loop, because longer queues make larger batches. Every history was linearizable.

| Load | Operations/s that succeed | Writes/s among them | Median read, ms; a failure counts as 4,000 |
|---|---|---|---|
| The peak: a closed loop of 500 calls | 7,323, 7,299, 9,184 | 670, 678, 851 | 37, 40, 34 |
| Twice that rate | 9,410, 11,002, 13,164 | 714, 865, 995 | 1,269, 1,003, 1,010 |

## A fault under load

```sh
bin/maskstore-harness run scenarios/fault-onset.toml --set processors=16
```

Each run measures its peak, and offers 70% of it. Such an open loop already takes nearly all of the machine, so the healthy median is 20 to 30 ms.
The host took up to a fifth of the CPU time in the first four runs. In the first, 42,000 operations failed, from before the first fault on. No other run had a failure.

| Reads | p99.9 in each run, ms | Over the healthy one, without the first run |
|---|---|---|
| Before the first fault | **timeout**, 273, 113, 103, 96, 100 | |
| The second in which a server is paused | 684, 104, 208, 103, 101, 91 | 0.4, 1.8, 1.0, 1.1, 0.9 |
| The second in which another is killed | 767, 210, 110, 95, 104, 101 | 0.8, 1.0, 0.9, 1.1, 1.0 |

## Lying servers

```sh
bin/maskstore-harness compare-lies scenarios/lies.toml
```

[The comparison](../docs/harness.md#comparing-lies) divides the read p99 with two liars by that with the same servers stopped, for busy and idle clients with values of 2 KB and 64 KB.
Round trips are 2 to 30 ms. The table has each run's highest ratio of the four, with `--set duration=4s`.

| [Behavior](../docs/harness.md#behaviors) | Ratio in each run |
|---|---|
| `slow` | 1.16, 1.12, 1.23 |
| `silent` | 1.16, 1.01, 1.02 |
| `wrong-record` | 1.16, 1.11, 1.00 |

These three had the highest ratios, **1.55 to 1.81**, in one run of 13 behaviors on ten cores of a loaded machine. There `equivocate` had **1.32**, and was not repeated; the others had at most 1.12.
The remaining behaviors, which include the floods, have only [older figures](figures-of-earlier-releases.md#lying-servers-in-release-030).

## Hot records

Round trips are 2 to 30 ms. Times are p99 in ms. The runs alternated with [those of an earlier release](figures-of-earlier-releases.md#hot-records-in-release-040).
Run a scenario with `maskstore-harness run scenarios/NAME.toml`. Every scenario's history was linearizable. `edits` had ten cores, and the other scenarios all 32.

| Scenario | Figure | Three runs |
|---|---|---|
| `hot-edits`: one editor, a forging and a paused server | Reads; the round trip to the eighth correct member is 30 | 30.6, 30.8, 30.7 |
| | Edits | 56, 53, 53 |
| `hot-mixed`: 100 Puts and 2 edits a second | Reads | 30.5, 30.6, 30.6 |
| | Puts | 144, 133, 132 |
| `mass-casualty`: 200 writers for 5 s | Reads; the network allows 24 | 33, 32, 32 |
| | The burst's writes | 173, 173, 173 |
| `mass-casualty-edited` | Reads | 42, 41, 40 |
| | The burst's writes | 158, 159, 160 |
| `SustainedPatches`, a list of 20 KB | Reads of the list | 32, 32, 33 |
| | Patches | 204, 203, 206 |
| `SustainedPatches`, a list of 200 KB | Reads of the list | 81, 80, 83 |
| | Patches | 612, 547, 609 |
| `edits`: many records, a forging and a paused server | Conditional writes | 65, 63, 64 |

`SustainedPatches` applies 100 patches a second to one list beside two forging servers. It checks that every call succeeds, and records no history.
Its command is `go test ./internal/harness/runner -run '^$' -bench SustainedPatches -benchtime 1x`. The two sizes ran at the same time, on 12 and 20 cores.
The larger list needs a second round and often a handshake, because no datagram message holds it.

Those figures are of release 0.7.0. The journal has [their design](hot-record-reads.md), and [the later changes](hot-record-queue.md) with simulated figures.

## Not measured

The throughput with other value sizes and at b=3 has only [older figures](figures-0.1.0-one-machine.md). [Patches](../docs/measurements.md#concurrent-patches) has those of contended edits.
