# The runs at scale that the manual of 0.7.0 stated

[Scale](../docs/scale.md) keeps the main results. This entry has the whole reports.

All of them used ballots, but predate the servers' clock readings, the shared disk positions, and the Store that a write makes although it changes nothing.

## Hardware and method

The machines are virtual, with 4 GiB of memory per core, on shared hosts. They are spread evenly over four regions, with an MTU of 1,500.
The round trip is 2 to 3 ms within a region, and an emulated 8 to 30 ms between two. Tunnels join the machines and use their cores, so the network is slower and less even than a real one.

**The hosts are oversubscribed.** A machine's cores often wait for their host, which the kernel counts as stolen time. That varies by machine and by minute, and delays requests by tens of milliseconds.
Each run therefore started with spare machines, and gave up those that lost the most time in a short test.

The commands are those of the harness's [distributed mode](../docs/harness.md#distributed-mode). Latencies run from the scheduled arrival.
A **bare probe** runs beside the load. It sends UDP packets of a read's sizes to the correct members of random groups, and times the fifth reply. Its figure is the median of the load machines' p99.

## The contract

`contract-whole` has the contract's size. `national-tenth` has a tenth of the national target, with each server's full share of the rate and two thirds of its data.
Both use b=2 and n=10, records of 2 KB on average, and Zipf-distributed keys. Each workstation has its own certificate, socket and state directory.

| | `contract-whole` | `national-tenth` |
|---|---|---|
| Servers; sites | 240; 60 | 48; 24 |
| Records; workstations | 8 million; 40,000 | 10 million; 50,000 |
| Reads; writes a second | 30,000; 3,000, of which a quarter are edits | 19,000; 2,000 edits |
| Server machines, with 8 GiB of disk | 60 of 6 cores | 48 of 5 cores |
| Load machines | 60 of 6 cores | 40 of 6 cores |
| Agents; collector | 2 of 4 cores; 1 of 8 | The same |

An **edit** is a conditional write, timed from the end of the read before it. Each run measures ten minutes with these faults:

- Two sites forge their replies throughout.
- Every minute, one server is paused for 20 s.
- Every 20 s, 200 writers share one record.
- Every server machine loses its power and its unsynced writes, and starts again 11 to 14 s later.

The **outage** lasts from the loss of power until 15 s after its return. Each column below is one run, and misses are bold.

| Limit | Target | `contract-whole` | `national-tenth` |
|---|---|---|---|
| Wrong answers and lost writes | None | None in 22.1 million operations | None in 13.8 million |
| Failed operations outside the outage | None | None | None |
| Read p99 outside the outage; the probe's | | 42.3 ms; 30.2 ms | 89.7 ms; 34.4 ms, which counts as 31 |
| Their ratio | 1.2 | **1.40** | **2.9** |
| An edit's p99 outside the outage | 120 ms | **144 ms** | **280 ms** |
| From the return of power until latency is normal | 15 s | **Not within 20 s**, when the next pause began | 13 s |

Latency is **normal** once no operation fails, and five seconds in a row have a read p99 within 1.25 times its value before the first pause. That value was 35 ms in `contract-whole`,
whose seconds had 38 to 80 ms from 8 s after the return. In `national-tenth` it was 102 ms, which made the limit easier to meet.

| Further figures | `contract-whole` | `national-tenth` |
|---|---|---|
| Median read; median edit | 12 ms; 47 ms | 16 ms; 66 ms |
| Read p99 of hot records; of groups with a faulty member | 47 ms; 44 ms | 100 ms; 93 ms |
| Read p99 of one load process: lowest, median and highest | 19, 31 and 233 ms | 32, 52 and 215 ms |
| Cores stolen from a load machine, median and highest | 0.45 and 2.6 | 0.69 and 3.3 |
| The same for a server's or an agent's machine | 0.38 and 2.3 | 0.63 and 3.5 |
| From the return of power until a correct server is active, median and last | 4.6 and 10 s | 8 and 16 s |
| Until the arrival of the last operation that failed | 8.6 s | 12.8 s |
| Until every liar is named, from its first lie | 4.6 s | 3.9 s |
| CPU of a correct server, mean | 0.21 cores | 0.50 cores |
| Its highest memory; file descriptors | 202 MiB; 306 | 573 MiB; 948 |
| Commit | 7752f4d2 | 7f08a8f8 |

A few machines cause much of the tail: in `contract-whole`, the median load process is as fast as the probe. [Rehearsals](distributed-harness.md#why-the-rehearsals-missed) traced such machines to stolen time.
No run has had dedicated machines, so none shows how much of each miss would remain. Edits of the hottest records also take turns, which would remain.

![Latency over time in contract-whole](../docs/images/contract-whole.svg)

### Not measured

Quarantines, key changes, renewals, upgrades, mass starts of workstations, blocked UDP and congested links have run on separate machines only with
[an earlier write protocol](figures-0.3.0-scale.md). No run had an archive or a gateway.

## Large faults and changes on one machine

These are real processes on ten cores of a 32-core AMD EPYC virtual machine, with the data in memory. Every history is linearizable.

### A third of the sites down

In `third-of-sites-down`, 10 of 30 sites are off for 30 s. One more lies, and one has lost its disks. That leaves 88% of the records x correct members, and 12% a write quorum.
200 workstations, a busy Go client and a gateway each get 400 operations a second. When the sites return, a third of the Go clients restart, and the load doubles.

| | Uniform keys, three runs | Zipf keys, three runs |
|---|---|---|
| Reads with x correct members that succeed over the whole run, through Go | 99.998%, 100%, 99.996% | **98.2%**, 100%, 100% |
| The same through the gateway | 99.992%, 100%, 100% | **98.5%**, 100%, 100% |
| Seconds from the return until latency is normal and no operation fails | 6, 5, 12 | 12, 7, **not in 30** |

Those shares cover 70 s, so within the outage the failures are 2.3 times as frequent. Normal means five seconds in a row with a read p99 within 1.25 times its earlier value.
The third runs had the machine's other cores saturated. In the one that missed, no operation failed after 6 s, and from 7 s on the read p99 of each second was 27 to 46 ms.

**A record that is being written when its group loses the write quorum can stay unreadable until that quorum returns.** No read can tell whether that write took effect.
It affected two to five records in each run, and matters if one of them is hot. [Naming regions and owners](../docs/placement.md#regions-and-owners) prevents it for their loss. [The journal](third-of-sites-down.md) has the argument.

### Regions and growth

| Command | Result, one run each |
|---|---|
| `maskstore-harness run scenarios/region-loss.toml` | One of five regions of 12 sites is off for 15 s. None of 26,000 operations failed, through Go or a gateway, and the read p99 was 7 ms. |
| `scripts/measure-growth 120 500` | Ten epochs copy, and an eleventh deletes. The servers stored 1.09 times the necessary copies, in 100 s. No operation failed. |
| `scripts/measure-growth 240 1000` | The same epochs stored 1.16 times the necessary copies, in 437 s. Every history is linearizable. For two of those minutes the servers had only three shared cores, and **1,520 operations failed** in the two loads that overlapped that time. |

At each epoch all servers compute the new groups at once on those cores, so the read p99 was up to 0.8 s with 500 servers, and 3.4 s with 1,000.

## The extrapolation to the national target

The target has 480 servers at 240 sites, 500,000 workstations, 160 million records of 2 KB, and 200,000 operations/s, of which 20,000 are edits.
**It has never run.** The measured column is [one run of `national-tenth`](../docs/scale.md#the-contract), in which each server had the target's rate and its share of the workstations.
Every figure in the last column is computed.

| For each server | Measured at a tenth | Rule | Computed for the target |
|---|---|---|---|
| Records | 2.1 million | 160 million × 10 / 480 | 3.3 million |
| CPU of the process, mean | 0.5 cores | The same rate | 0.5 cores, or 240 in all |
| Memory, highest | 573 MiB | Proportional to the records | 910 MiB |
| Disk in use after the preload | 5.7 GB | Proportional to the records | 9 GB. [The rule above](../docs/capacity.md#size-a-server) provides 20 GB. |
| Packets received a second, mean and busiest | 7,600 and 11,500 | The same rate | The same |
| Mbit/s received, mean and busiest | 30 and 45 | The same rate | The same |
| Mbit/s sent, mean and busiest | 47 and 94 | The same rate | The same, so a link of 100 Mbit/s is too small |
| After a power loss: listening, median and last | 3 and 9 s | Proportional to the records | 5 and 14 s |
| After a power loss: active, median and last | 8 and 16 s | That start, and the same catch-up | 10 and 21 s, with one agent for 24 servers |
| Handshakes in the 15 s after a power loss | 290 | The same workstations for each server | The same |

The later starts would probably use up the 2 s by which the tenth met its limit of 15 s for normal service.

| For the cluster | Measured | Computed for the target |
|---|---|---|
| CPU of all agents | 0.55 cores for 48 servers | 5.5 cores |
| [Refill](../docs/measurements.md#several-repair-agents) of a site of two servers, by four agents with 200 Mbit/s each | 31,000 records/s | 3.6 minutes |
| [Restore](../docs/measurements.md#import-export-and-restore) from one host | 17,000 records/s | 2.6 hours, or less from several hosts |
| Downloads of the [map](../docs/placement.md#size-of-the-map) in each epoch | 7.3 kB with 1,000 servers | At most 3.7 GB in all |
| First contact of every workstation with one server | About 1 ms of CPU each | 8 minutes of one core, and the same again each day for renewals |

`contract-whole` shows the effect of more servers: with five times as many, its two agents used the same CPU time, and its smaller servers were active sooner.

**Latency.** An operation involves ten servers at any size, so the extrapolation predicts the same latency as at a tenth. That run [missed both latency limits](../docs/scale.md#the-contract) on oversubscribed hosts.
Nothing yet shows that dedicated machines meet them.

The extrapolation does not cover these cases:

- **A hotter record.** One record's load falls on ten servers, however many there are. The run's hottest record had the target's 2,000 reads a second, and 110 edits.
  The same Zipf distribution over the whole target would give it about five times those reads, and nine times those edits.
- **Ten times as many different workstations at each server.** A server keeps no lasting state for one, but more of its requests would miss its cache of sessions.
- **Archives,** which have run with 24 real servers, with 480 emulated ones, and with at most 3 GB.
- **A third of the sites down,** which has run [with 30 sites on one machine](../docs/scale.md#a-third-of-the-sites-down).
