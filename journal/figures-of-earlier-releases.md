# Figures of earlier releases

The manual states only figures of the current code. These tables were moved out of it unchanged, because they measure an earlier release or compare with one.
"This release" means 0.6.0.

## Concurrent patches in release 0.3.0

The following figures were measured without ballots, on release 0.3.0. Ten server processes and independent clients on one otherwise idle 32-core virtual machine, at emulated round trips of 2 to 30 ms, with two lying servers.
Each row has the range of three or four runs of `go test -run '^$' -bench NAME ./internal/harness/runner`.

| Name | Case | Entries of 100 B | 1 KB |
|---|---|---|---|
| `ConcurrentPatches` | Time until 200 clients have each added an entry | Medians of 0.37 to 0.60 s, worst 0.63 s | 1.1 to 1.3 s, worst 1.4 s |
| | The same for 1,000 clients | 1.9 to 2.5 s | 8.6 and 8.8 s; the third run, on a busy host, exceeded the timeout |
| `SustainedPatches` | p99 of `Patch`, at 100 a second for a minute on a list of 200 entries | 448 to 469 ms | 625 to 747 ms |
| | The list's read p99 over its network limit of 30 ms | 1.05 to 1.06 | 2.9 to 3.0, for a value of 200 KB |
| | Other records' read p99, over that without the patches | 0.86 to 1.00 | 1.00 to 1.07 |
| `UncontendedPatch` | Median `Patch` over median `Update`, on a list of 200 entries | 0.99 to 1.02; 1.04 to 1.30 without network delay | 1.00 to 1.04 |
| `ContendedUpdates` | Ten clients repeat an `Update` | 6.7 to 7.0 a second; each has 8.9 to 10.5% | |
| | 500 clients do so without network delay | 140 to 146 a second, against one client's 179 to 181 | |

In [the comparison](../comparison/etcd/README.md#concurrent-edits), 200 clients in a compare-and-swap loop on etcd take 4.9 to 5.0 s with entries of 100 B, which is 11 to 14 times as long in three alternated runs on 22 cores.
With 1 KB they take 7.4 to 7.6 s, which is 6 times. A single run with etcd's members at one site, on a host that was short of CPU, gave 1.6 times.

## Restarts in release 0.1.0

The remaining figures are those of release 0.1.0. They were measured on a 32-core AMD EPYC virtual machine that ran the servers, one agent and the load.
Each row shows three runs of `bin/maskstore-harness run scenarios/SCENARIO`. Times run from the start of the process until every partition is active.

| Case | Scenario | Result |
|---|---|---|
| One of nine servers restarts with 300,000 records, at 33,000 operations/s | `restart.toml --set duration=10s` | 3.7, 3.9, 5.5 s (the target is 5 s) |
| All nine servers restart, with 20,000 records | `kill-all.toml --set duration=9s` | 2.9, 2.9, 2.9 s |
| All 240 servers restart | `kill-all.toml LARGE --set cluster.servers=240 --set workloads.0.rate=1000 --set duration=10s` | 3.8, 3.9, 4.0 s |
| All 1,000 servers restart | `kill-all.toml LARGE --set cluster.servers=1000 --set workloads.0.rate=1000 --set duration=12s` | 10.7, 11.1, 12.6 s |
| Agent of 1,000 almost idle servers | `open-loop.toml LARGE --set cluster.servers=1000 --set workloads.0.rate=10 --set duration=20s --set warmup=0s` | 0.30, 0.31, 0.33 cores; 104 MiB |

`LARGE` stands for `--set cluster.sites=60 --set keys=20000 --set workloads.0.clients=2`. The 1,000 servers start on the same 32 cores.
No operation failed while a single server recovered. In the slowest run of the first row, the virtual machine was short of host CPU.
A longer outage adds the time to copy the records that the server missed.

## Refills in releases 0.5.0 and 0.6.0

All processes ran on one AMD EPYC virtual machine. A relay added a round trip of 20 ms to the connections of agents and commands. Runs of the two releases alternated, and both refilled wiped disks from this release's servers.
Times run from the start of the server, or of the command, until every partition is active. The scenarios run such cases without the relay.

**A wiped server with 3.3 million records** of 16 bytes, as in `scenarios/many-records-refill.toml`. Ten servers, two agents and 13,750 operations/s share ten cores. The host was overloaded in each third run.

| | Agents of release 0.5.0, in the first minute | This release |
|---|---|---|
| Records a second | 6,100, 6,100, 5,300 | 138,000, 143,000, 59,000 |
| Bytes that the agents receive and send for each | 2,650 and 940 | 200 and 180 |
| Clients' read p99, which is 3, 3 and 6 ms without a refill | 13, 18, 94 ms | 30, 30, 736 ms |

The refill saturates those cores, and [does not yield to clients](../docs/known-issues.md). At 500 operations/s, one run raised the read p99 from 1.5 to 9.7 ms for 22 s.

**Records of 2 KB**, with 24 servers at 12 sites and four agents.

| Case | Release 0.5.0 | This release |
|---|---|---|
| A wiped site gets 335,000 records, on ten cores (`site-refill.toml`): records a second | 9,400, 11,500, 11,800 in the first 20 s | 61,000, 67,000, 57,000 |
| Bytes that the agents receive and send for each | 10,000 and 3,000 | 2,700 and 2,300 |
| A new site gets 46,000 records, on three cores | 19.7, 18.8, 17.8 s | 7.6, 5.1, 5.5 s |
| Bytes that the administrator's host receives for each | 9,000 | 29 |
| A quarantine copies 47,000 records, on three cores (`site-quarantine.toml`) | 13.7, 11.3, 11.0 s | 5.9, 4.3, 4.1 s |

## A server's memory and restart time in release 0.1.0

A start reads the index files, while up to four goroutines build the index. With two cores and cached files, 3.3 million records take 2.4 to 2.7 s and 750 MiB
([method](replay-speed.md)). That is 2.6 times as fast as the serial replay, which the table shows.

The table is of one server process of release 0.1.0 with records of 2 KB, on a 32-core AMD EPYC virtual machine that ran other work, so the times are noisy.
Restart time runs from the start of the process until it listens; each range covers three runs. Catch-up comes on top.

| Records | Directory | Restart, cached files | Restart, uncached files | Peak memory after restart | Peak memory under load |
|---|---|---|---|---|---|
| 1 | | 0.02 to 0.03 s | 0.03 to 0.04 s | 19 MiB | |
| 300,000 | 0.8 GiB | 0.71 to 0.78 s | 0.69 to 0.78 s | 132 MiB | 142 MiB |
| 3,000,000 | 7.0 GiB | 6.8 to 7.2 s | 8.2 to 10.0 s | 770 MiB | 656 MiB |

The load is the preload and then 33,000 operations/s. The last command restarts the server:

```sh
maskstore-harness run scenarios/open-loop.toml --set cluster.servers=1 --set cluster.faults=0 \
    --set keys=300000 --set duration=10s --dir D
maskstore server --config D/servers/s1/server.toml
```

With `scenarios/peak.toml` and `duration=15s` in the same command (8,192 outstanding operations, over 30,000 writes/s),
the server with 300,000 records reached 232 and 243 MiB in two runs.

## The harness's own cost in release 0.1.0

| Cost in release 0.1.0, on a busy 32-core AMD EPYC virtual machine | | Command |
|---|---|---|
| Checking 15 million operations | 4.5 s | `go test -run '^$' -bench Check ./internal/harness/history` |
| The generator's CPU per operation | 0.6 µs | `go test -run '^$' -bench Operation ./internal/harness/load` |

## The simulation campaigns of release 0.3.0

In release 0.3.0, two campaigns of 1,000,000 seeds each found no violation: one by default from 70,000,000, and one with `--patches` from 72,000,000. The table has their totals.
A seed of that release takes about 35 ms of CPU time in a process with `GOMAXPROCS=1` and `--workers 1`, which is the fastest way to run many.

A seed can stall through the [known issue](../docs/known-issues.md) KB19: three conditional writes of 128 KiB contend on links of 2 Mbit/s, and the last one is still sending its value when the 60 s end.
[The journal](simulation-campaigns.md) has the commits, and what earlier campaigns found.

| Count | Total |
|---|---|
| Seeds at b=1: n=5, 6 and 7 | 500,302; 333,519; 166,015 |
| At b=2: n=9, 10 and 11 | 374,404; 249,977; 125,755 |
| At b=3: n=13, 14 and 15 | 124,762; 83,327; 41,939 |
| Seeds with conditional writes; with patches; with the production transport | 1,000,829; 1,250,000; 1,000,000 |
| Completed reads, writes, conditional writes and patches | 132,913,512; 12,828,110; 5,393,953; 3,368,645 |
| Power losses and process crashes | 12,297,081; 3,328,971 |
| Empty, old and full disks | 1,105,420; 1,052,069; 1,666,681 |
| Flipped bits; damaged blocks; removed or replaced files | 948,062; 764,343; 211,235 |
| New epochs | 1,130,999 |
| Seeds that showed progress with q servers, and with all | 1,761,718; 998,277 |
| Choices stored by `settle`; runs of `recover` | 79,811; 23,412 |
| Writes that no correct server still held at a `recover` | 2,906 |

## The start of a `dev` cluster in release 0.1.0

| `maskstore dev --dir D` with | Until `ready` | Mean resident memory per process | Disk |
|---|---|---|---|
| no other flag | 2.8 s | 27 MiB | 0.6 MiB |
| `--servers 240 --sites 60` | 5.2 s | 20 MiB | 19 MiB |
| `--servers 1000 --sites 250` | 20 s | 20 MiB | 181 MiB |

These are single runs of release 0.1.0 on a 32-core AMD EPYC virtual machine that was busy with other work.

## Lying servers in release 0.3.0

[The comparison](../docs/harness.md#comparing-lies) divides the read p99 with two liars by that with the same servers stopped, for busy and idle clients with values of 2 KB and 64 KB.
The table has each run's highest ratio of the four, for release 0.3.0. Round trips are 2 to 30 ms, and the stopped runs themselves range from 26.5 to 53.5 ms.

| [Behavior](../docs/harness.md#behaviors) | Ratio in each run |
|---|---|
| `flood-maps` | **1.72**, 1.07, 1.08, 0.99 |
| `flood-pages` | **1.37**, 1.02, 0.95, 0.98 |
| `flood-unsolicited` | **1.36**, 1.06, 1.04 |
| `large-values` | 1.01, 1.08, 1.24 |
| `stale` | 1.04, 1.22 |
| The other 23, in one to three runs each | At most 1.07 |

## Hot records in release 0.4.0

These are p99 in ms. The runs alternated with those of [the manual](figures-0.7.0-one-machine.md#hot-records), which has the method.

| Scenario | Figure | Release 0.4.0 |
|---|---|---|
| `hot-edits`: one editor, a forging and a paused server | Reads; the round trip to the eighth correct member is 30 | 54.6, 57.6, 59.0 |
| | Edits | 170, 172, 171 |
| `hot-mixed`: 100 Puts and 2 edits a second | Reads | 51.6, 37.4, 50.5 |
| | Puts | 61, 61, 61 |
| `mass-casualty`: 200 writers for 5 s | Reads; the network allows 24 | 93, 93, 94 |
| | The burst's writes | 257, 272, 312 |
| `mass-casualty-edited` | Reads | 97, 90, 93 |
| | The burst's writes | 295, 310, 293 |
| `SustainedPatches`, a list of 20 KB | Reads of the list | 59, 59, 59 |
| | Patches | 578, 576, 600 |
| `SustainedPatches`, a list of 200 KB | Reads of the list | 91, 91, 91 |
| | Patches | 823, 773, 815 |
| `edits`: many records, a forging and a paused server | Conditional writes | 227, 240, 237 |
