# Merging histories from many machines

## Problem

40,000 workstations with 240 connections each need over 500 processes at 20,000 descriptors. A linearizability check compares
times between them. An uncorrected offset of a few milliseconds makes correct reads of a hot record look stale, and a generous
fixed allowance hides real stale reads.

## Options

| Option | Verdict |
|---|---|
| Trust NTP and allow a fixed error | Not built. Nothing proves the bound, and a step of the wall clock breaks it. |
| Measure the offset before and after the run | Not built. Clocks may differ by 500 ppm while NTP slews them, which is up to 150 ms in the middle of ten minutes. |
| Give each process its own keys | Not built. It needs no clock, but removes the contention between sites that the run is meant to test. |
| Read a reference clock every second, and bound the error of each operation | Chosen |

Each reading says that the reference showed a time between two local monotonic times. That bounds the offset without assuming
symmetric delay, and the bound loosens by 500 ppm with distance. An operation gets the intersection of all readings' bounds, so
slow readings under load do no harm. The checker widens its interval by that error, which can only remove violations, never add one.

On one machine, with 240 servers and four load processes, the bound was 0.56 ms on average and 1.2 ms at most. Over a network it is
about half the round trip to the collector. Staleness below that is left to the one-process scenarios and the simulator.

## Faults without a control channel

Every process derives the same fault schedule from the scenario, its seed and the cluster map, and applies the part that it
controls: `inject` signals local servers, and `load` cuts its own links. Nothing that arrives over the network makes a process act.
The cost is that random faults, which wait for recoveries, work only in a cluster that `run` starts.

## Size

A recording is a JSON line followed by varints: 29 bytes per operation against 56 in memory. Eight of them are the random value ID.
40 million synthetic operations decoded in 7 s on one core, and the process that encoded, decoded and checked them peaked at 11 GB.

## A power loss within a run

The whole contract has lies and pauses on both sides of a power loss, which also ends each machine's injector.
The machine therefore saves the run's start and arguments, and `inject --resume` derives the rest of the schedule from them. No process accepts commands.

**Question for a rehearsal on separate machines.** One host has shown that the steps fit together, with SIGKILL for the power loss. It cannot show:

1. whether a machine resumes after a loss of its unsynced writes, and how soon servers with 2.1 million records of 2 KB then serve;
2. whether that data, written through tunnels with an MTU of 1,500, fits in a disk of 8 GiB and in the 25 minutes of a run.

The smallest cluster that answers both has 12 servers with the data and the rate of `national-tenth`.

That rehearsal answered both, and [collapsed](loss-and-handshakes.md). **Question for a second one:** do the client's fix and machines of five cores end the collapse?
One host cannot show that, because its servers drop no datagram before the load's own processes saturate it.

### Results

Both rehearsals had 12 servers with 2.1 million records each, 12,500 workstations on ten machines of four cores, and 6,200 arrivals a second. Two servers forged. They took 51 core-hours, a false start included.

| | d6c64449, server machines of 3 cores, 630 s | 34f112d2, 5 cores, 330 s |
|---|---|---|
| Preload; enrollment | 112 s; 50 s | 128 s; 17 to 76 s |
| Disk at the end | 5.9 of 7.8 GiB | |
| History | 4.0 million operations, linearizable | 2.2 million, linearizable |
| From the return of power until a server listens | 5 to 10 s | 2 to 7 s |
| Until it is active | 12 to 16 s | 7 to 15 s |
| Median latency normal again | Never | After 15 s; **the last failure arrived after 39 s** |
| Read p99 of each second of a calm minute | 40 to 190 ms | 50 to 560 ms |
| The bare probe's p99 | 55 ms | 45.5 ms |
| Failed operations outside the outage | 5.5% | 1.0% |

**Neither meets the target's latencies, and the second does not show the product's.** About a twentieth of its operations failed or waited up to 39 s from the very start, before any fault.
Calls were up to 12 s late, and two load machines had enrolled their clients two to three times as slowly as the others, so those machines probably lacked CPU. The report did not yet name starved load processes. It does now.
The probe alone exceeded the 37 ms that the target allows a read.

A real run should therefore time every machine first and replace the slow ones, and give each load machine six cores.
Each client's retries after an outage were not examined, and may be why failures outlast it.

## Why the rehearsals missed

The second rehearsal's logs settle a part. All 178 failed handshakes before the power loss came from one load machine. That machine also applied the first fault 8.9 s late, and had taken 76 s to enroll its clients.

**Question for a third rehearsal.** What starves a load machine whose process uses one of its four cores on average, and what causes the tail on the others?
The candidates are stolen CPU time, first accesses to memory that the host has not yet backed, the garbage collector of a process with 1,250 clients, and the handshakes that follow an outage.
One host has none of the first two. The cluster is that of the second rehearsal, with each machine's kernel counters, each load process's recording and profiles.

### The third rehearsal

It had load machines of six cores, and measured 115 s with a power loss, then 49 s without. It took 18 core-hours. Both histories were linearizable, and no operation failed outside the outage.

| Candidate | Finding |
|---|---|
| **Stolen CPU time** | **The cause.** Under the same load, the hosts took between 0.06 and 2.1 cores from each machine, and up to 3.9 for some seconds. The share varied by machine and by minute. |
| The handshakes after an outage | **A product bug that amplifies it.** Each client dialed b+1 servers within 2 s of their return: 1,800 to 4,000 handshakes for each server. [The fix](loss-and-handshakes.md#the-end-of-an-outage) removes them. |
| The garbage collector | Not the cause. It marked for 20 to 70 ms every 2 s. With `gc_percent=400`, the best machine's p99 for cold records went from 20 to 18 ms. The scenarios are unchanged. |
| First accesses to memory | They cost about 12 µs a page, five times a later one. A load process made about 150 a second outside the outage, so they are not the cause. |

In the second run nine load processes had a read p99 of 18 to 34 ms, and the tenth 76 to 79 ms. That machine had lost the most time from the start, and it alone raised the overall p99 to 45 ms.
In the first run, the p99 of all load processes was 80 to 600 ms from 11 to 43 s after the power returned. One server machine lost 2.4 to 3.2 of its 5 cores in that time, and beside two liars a hot record needs every other member.
So the 39 s of the second rehearsal were probably no slow recovery of the store: its median was normal after 15 s, and one load machine in ten failed as it had at the start.

**Question for a fourth rehearsal.** Does it help to start more machines than needed, and keep those that lose the least time in a test of 20 s? Does the fix remove the handshakes on real machines?
Does the hottest record keep up with its full national share of 110 edits a second?

### The fourth rehearsal

It ran fac3c49d on the best 22 of 36 machines, and took 21 core-hours. Both histories were linearizable, and no operation failed outside the outage.

| | Third, unselected machines | Fourth | Fourth, with 110 edits a second of the hottest record |
|---|---|---|---|
| Most stolen cores of a server machine, as a mean | 2.1 over 20 s | 0.5 | 2.4 |
| Read p99 outside the outage; the probe's | 96; 30.0 ms | 33.7; 22.2 ms | 35.5; 23.3 ms |
| Edit p99 | 248 ms | 133 ms | 154 ms |
| The last failed arrival after the return of power | 8.8 s | 9.9 s | |

The builds differ too, so the gain is not that of the selection alone. The test of 20 s removes the machines that are always slow, but not those that become so.
One load machine lost 1.6 cores on average, and had a read p99 of 40 to 250 ms after the outage. The other nine were nearly all normal after 10 s, but by the scenario's rule the run never was.
The hottest record kept up with its edits, at a p99 of 173 ms.

## The full runs

**Question.** Do `national-tenth` and `contract-whole` meet their limits at their full sizes? No single host has the cores for 50,000 workstations and their servers.
Each cluster starts with spare machines, and gives up those that lose the most time in a test of 30 s.

[The manual](../docs/scale.md#the-contract) has the figures, and scale-1 stands for the misses. Each scenario ran once, unchanged.

| | `national-tenth` | `contract-whole` |
|---|---|---|
| Machines kept for servers and load | 88 of 132 | 120 of 152, after a test of 20 s |
| Core-hours, the start and the download of the logs included | 201 | 322 |
| Read p99 of one second outside the outage: lowest, median and highest | 42, 82 and 463 ms | 30, 39 and 885 ms |
| Handshakes in the 15 s after the return of power | 13,700 | 8,500 |

Neither build is the final 0456144b. Both lack its change of one condition in the client's `backlog.go`, and fixes of commands that the runs do not use.

**power-loss-1 did not recur:** no operation failed outside the outage, and the last failure arrived 9 and 13 s after the return.

**The selection of machines did not work well.** Among the 40 load machines of `national-tenth`, the test's result had a correlation of 0.04 with the time stolen during the load. The time stolen during the preload had 0.42.
No remedy for the second run was evident, so it only had fewer spares. Busy loops that keep the virtual cores awake were not tried, because they would take time from the hosts' other users.

What remains open:

- **A run on dedicated machines.** Only that can separate the store's share of each miss from the hosts'.
- **The edits' p99 would probably still miss.** In the fourth rehearsal's calm minute, writes of cold records had a p99 of 52 to 92 ms, and those of the ten hottest 150 to 200 ms, bursts included.
- **The limit on reads compares different statistics.** The probe's figure is a median over the machines, and the reads' is the p99 of all together. One slow machine in fifty can fail the limit, whatever the store does. The limit was not changed.
- `contract-whole` had 31 seconds with a read p99 above 200 ms outside the outage. They were not traced to machines, because the run kept no recordings.

## Growth to 1,000 servers

Two attempts on three cores, which other work shared, starved: the load timed out, and once `cluster apply` found no new server running. The third had ten cores for its first 285 s, those three for two minutes, and then the ten again.
`cluster apply` ran once, without an error. Two of its 15 loads had failures, and both overlapped the time on three cores. The 1.16 also counts the small records of those loads.
The run used a copy of `scripts/measure-growth` that waited for the ten cores after its setup, and would have resumed a failed `cluster apply`.
