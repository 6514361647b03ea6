# The measurements of interfaces and operations that the manual of 0.7.0 stated

[Measurements](../docs/measurements.md) keeps the main results. This entry has every row.

## Reads and writes

Each cell has the median latency of one caller in milliseconds: through Go, through the gateway, and with the command.

| Value | get | put | Conditional put | Patch of 64 bytes |
|---|---|---|---|---|
| 2 KB, random | 0.34, 1.8, 20 | 2.8, 5.3, 22 | 2.7, 4.8, 23 | 2.6, 4.9, 21 |
| 70 KB, random | 0.54, 2.0, 27 | 3.4, 5.9, 29 | 4.0, 5.5, 35 | 4.3, 7.3, 36 |
| 1 MB, random | 5.2, 9.2, 34 | 20, 24, 55 | 25, 27, 61 | 26, 25, 56 |
| 2 KB, FHIR list | 0.35, 1.5, 19 | 2.2, 4.2, 23 | 2.3, 3.7, 24 | 2.2, 4.0, 22 |
| 70 KB, FHIR list | 0.59, 1.9, 18 | 3.9, 5.7, 23 | 3.8, 5.1, 22 | 4.5, 5.8, 23 |
| 1 MB, FHIR list | 2.0, 4.3, 30 | 8.5, 12, 43 | 9.7, 13, 48 | 19, 19, 48 |

The lists are synthetic, and clients [compress](../docs/security.md#encryption) them. The gateway's figures include its audit log's fsyncs: one for a read and two for a write.
About 13 ms of each command is the start of its process.

The command is `go test ./test/e2e -run '^$' -bench AccessPaths -benchtime 20x -count 3`, and each figure is the middle of three runs.
Nine servers ran on loopback, on ten cores of an AMD EPYC virtual machine whose disk other work shared.

## FHIR requests

Median latency of one caller in milliseconds, with the audit log's fsyncs, against ten servers on loopback:

| Prescriptions in the list | `GET` of the record | Search that returns all | Read of one | `PATCH` of the record | Create | Update |
|---|---|---|---|---|---|---|
| 2 (2 KB) | 1.00 | 1.10 | 1.08 | 5.0 | 6.2 | 6.0 |
| 70 (74 KB) | 1.4 | 2.4 | 1.9 | 6.5 | 7.5 | 6.5 |
| 1,000 (1.1 MB) | 6.2 | 21 | 13 | 28 | 32 | 32 |
| 3,500 (3.7 MB) | 14 | 61 | 40 | 76 | 93 | 88 |

Every request transfers and parses its whole list. A search of an empty list takes 2.3 ms, because it needs three reads:
the list, the `Patient`, and the list again.

The command is `go test ./test/e2e -run '^$' -bench FHIRRequests -benchtime 15x`, with `500x` for the reads of the first two rows. Each figure is the middle of three runs
on ten cores of an AMD EPYC virtual machine. The writes extend each list by 30 KB.
The figures omit the canonical hash of each served resource's version, which adds about 20 ms to a search that returns 900 prescriptions.

## Watches and listings

| A gateway with | No watch | 2,048 watches of 70 KB records |
|---|---|---|
| p99 of another caller's GET | 2.3 to 2.4 ms | 2.1 to 2.9 ms, and up to 3.4 ms while they start |
| Longest time from a write's acknowledgement to a watch's response | | 2.0 s |
| Peak resident memory | | 287 MiB |

| Mean time of | 2 KB | 1 MB |
|---|---|---|
| GET | 1.1 ms | 5.4 ms |
| 304 or HEAD | 0.9 ms | 1.0 to 1.1 ms |

| Mean time to list a chart of 15 lists | Go, repeated | HTTP, repeated | The command, which always transfers the values |
|---|---|---|---|
| 2 KB each | 1.2 ms | 2.8 ms | 29 ms |
| 1 MB each | 1.2 ms | 2.7 ms | 65 ms |

The command is `go test ./test/e2e -run '^$' -bench 'IdleWatches|ReadsWithoutValues' -benchtime 0.5s -count 3`, with ten servers on loopback and ten cores of an AMD EPYC virtual machine.
The first table has the range of the three runs, and the others their median.

`list --prefix` on a `dev` cluster with 20,000 records of 2 KB and four shared cores took 2.7 to 3.8 s in three runs. Exports that alternated with them took 3.0 to 3.6 s.

## Concurrent patches

200 clients each add one entry to the same list at once. Two of the ten servers forge their replies, and the emulated round trips are 2 to 30 ms. Each cell has three runs of five bursts.

| Entry | Median time until every patch has succeeded | Slowest burst | Writes that apply all 200 |
|---|---|---|---|
| 100 B | 0.18, 0.21, 0.19 s | 0.24 s | 2 |
| 1 KB | 0.68, 0.69, 0.57 s | 0.79 s | 5 |

The command is `go test ./internal/harness/runner -run '^$' -bench ConcurrentPatches/200/forge -benchtime 5x -count 3`, on ten cores of an AMD EPYC virtual machine.
That package also has the benchmarks `SustainedPatches`, `UncontendedPatch` and `ContendedUpdates`. [The journal](queue-under-ballots.md#bursts) has bursts through two gateways.

## Import, export and restore

`scripts/measure-bulk` imports one million synthetic records (two million lines, 2.06 GB) into nine
local servers, exports them, restores the backup into six servers with b=1 and other secrets, and
exports again. It prints the speed and peak memory of each step, and checks that the checksums of the input and of both backups are equal.

These figures are from one run with the commands and the servers on one 32-core virtual machine. The values are JSON that the clients compress.
They predate the present checks of charts, with which import, export and restore are [a fifth to a third slower](where-the-time-goes.md#what-all-fixes-up-to-6a615427-cost).

| Step | Records/s | Peak MiB |
|---|---|---|
| First import | 15,800 | 404 |
| The same import again | 36,600 | 407 |
| Export | 41,500 | 372 |
| `restore --verify` | 163,000 | 114 |
| Restore into six servers | 32,000 | 384 |

A restore of 250,000 incompressible records of 2 KB into ten servers that are 20 ms away reaches 16,900 to 18,400 records/s, in three runs on that machine.
That includes the verification and the suspension, and sends about 28 KB for each record. The command is
`go test ./internal/clinical/backup -run '^$' -bench Restore -benchtime 1x -records 250000`. [The journal](restore-speed.md) has the alternatives.

The commands set a soft memory limit of 400 MiB, unless `GOGC` or `GOMEMLIMIT` is set. Memory does
not grow with the number of records, but gigabytes of lines near 4 MiB need more than that limit, and a dry run holds the new Medications.
An import also holds a few integers for each blocked patient, and more for each one that it confirms or unbinds.

## Restarts

Ten servers each have the 3.3 million records and 682 partitions of the national target, with values of 16 bytes and 13,750 operations/s. Two agents are 20 ms away, behind a relay.
All processes share ten cores of an AMD EPYC virtual machine, and the disks are in memory. Times run from the start of the process until every partition is active, and each row shows four runs.

| Case | Scenario without the relay | Active after | Received by the agents |
|---|---|---|---|
| One server restarts after 60 s, and has missed 83,000 records | `many-records-reboot.toml` | 6.8, 6.9, 7.3, 7.9 s | 62 to 64 MB |
| All servers restart after SIGKILL | `many-records-power-loss.toml` | 10.5, 11.4, 11.8, 14.2 s | 4 to 28 MB |

The [replay of the log](../docs/storage.md#memory-and-restart-time) takes 3.7 s of the first case, and 7 to 10 s of the second.

## Refills

All processes ran on one AMD EPYC virtual machine. A relay added a round trip of 20 ms to the connections of agents and commands; the scenario files run these cases without it.
Times run from the start of the server, or of the command, until every partition is active. Each cell lists three runs.

**A wiped server with 3.3 million records** of 16 bytes, as in `scenarios/many-records-refill.toml`. Ten servers, two agents and 13,750 operations/s share ten cores. The host was overloaded in the third run.

| Figure | Result |
|---|---|
| Records a second | 138,000, 143,000, 59,000 |
| Bytes that the agents receive and send for each | 200 and 180 |
| Clients' read p99, which is 3, 3 and 6 ms without a refill | 30, 30, 736 ms |

The refill saturates those cores. These runs predate the [limit on its queue](../docs/recovery.md#steps-of-a-bulk-copy). With that limit and a million records, the read p99 was 20 and 23 ms in two runs. At 500 operations/s, one run raised the read p99 from 1.5 to 9.7 ms for 22 s.

**Records of 2 KB**, with 24 servers at 12 sites and four agents.

| Case | Result |
|---|---|
| A wiped site gets 335,000 records, on ten cores (`site-refill.toml`): records a second | 61,000, 67,000, 57,000 |
| Bytes that the agents receive and send for each | 2,700 and 2,300 |
| A new site gets 46,000 records, on three cores | 7.6, 5.1, 5.5 s |
| Bytes that the administrator's host receives for each | 29 |
| A quarantine copies 47,000 records, on three cores (`site-quarantine.toml`) | 5.9, 4.3, 4.1 s |

## Several repair agents

A site of two servers loses its disks and gets 335,000 records of 2 KB, in a cluster of 24 servers with 1,638 partitions, at 1,000 operations/s. A relay gives each agent a link of 200 Mbit/s with a round trip of 20 ms.
Each agent has one core of an AMD EPYC virtual machine, and the servers and the load share six.

| Agents | Until the site is active | Copies of each record |
|---|---|---|
| 1 | 36.6, 37.9, 38.4 s | 1.00 |
| 4 | 10.6, 10.9, 11.2 s | 1.00 |
| 4, of which 2 are killed after 3 s | 17.7, 17.9, 18.3 s | |

One agent nearly fills 1 Gbit/s, so on faster links the servers soon become the limit. [Refills](#refills) has those figures.
`bin/maskstore-harness run scenarios/site-refill.toml` runs a smaller case, without the relay.
