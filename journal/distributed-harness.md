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
