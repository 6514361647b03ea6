# The peak of one machine

## Problem

`scenarios/peak.toml` completed 12% fewer operations than release 0.4.0, with servers at 71 instead of 55 µs per operation (`lower-peak`).
At 70% of that peak, a killed server sometimes tripled the read p99.9.

All figures are from an otherwise idle 32-core AMD EPYC virtual machine with `processors=16`, unless they name ten cores. Its host moves a run by 10% or more, so compare only within one table.
Every history was linearizable.

## Result

Three alternated runs of the unchanged scenarios. Release 0.4.0 has only the harness's change for several load processes. The host took up to 9% of the CPU time in the first runs. No operation failed.

| Scenario | Figure | Release 0.4.0 | Now | Ratio of the medians |
|---|---|---|---|---|
| `peak` | Thousand operations/s | 149, 184, 189 | 177, 216, 211 | 1.15 |
| | Server µs per operation | 75, 62, 62 | 65, 57, 58 | 0.93 |
| | Read p99, ms | 135, 114, 109 | 115, 94, 96 | |
| `workstations` | Server µs per operation | 620, 755, 753 | 401, 366, 369 | 0.49, against a target of 0.4 |
| | Read p99, ms | 19.4, 3.1, 2.7 | 3.7, 3.4, 3.4 | |
| `workstations-conditional` | Server µs per operation | 607, 693, 700 | 426, 370, 390 | 0.56 |
| | Read p99, ms | 41.5, 8.1, 7.3 | 4.1, 3.4, 3.5 | |

No change below aims at `workstations`, so its difference from [the earlier 0.55](server-speed.md#result) may be the machine's.
Without `processors=16` the peak is 171, 199 and 198 thousand operations/s, which is 4.0 times the 48, 54 and 49 of the first working version, commit 4434502.

The cost elsewhere, in three runs of 4 s, alternated with commit cde44df9. That lacks this work and all other changes since.

| Scenario | Figure | Before | After |
|---|---|---|---|
| `open-loop` | Server µs per operation | 389, 405, 402 | 339, 321, 344 |
| | Read p99, ms | 11.9, 4.1, 7.3 | 4.1, 7.1, 3.3 |
| `hot-record` | Writes/s | 7,684, 7,605, 7,928 | 7,474, 6,670, 7,906 |
| | Read p99, ms | 49.7, 53.3, 59.3 | 54.5, 58.4, 56.1 |

The host disturbed the second run after the change. The hot record's ranges overlap, so a loss of up to 5% is neither shown nor excluded.

## Why the peak had fallen

Per operation, the median of three alternated runs of 4 s:

| Servers of | CPU, µs: user; system | Requests | Read batches | Syncs | Voluntary context switches | Bytes allocated | Bytes written |
|---|---|---|---|---|---|---|---|
| 0.4.0 | 40; 23 | 8.8 | 0.30 | 0.016 | 0.36 | 1,630 | 2,270 |
| 0.5.0 | 49; 24 | 9.0 | 0.30 | 0.016 | 0.31 | 1,910 | 2,340 |
| Before this work | 49; 24 | 8.7 | 0.29 | 0.021 | 0.41 | 970 | 2,570 |

The work is the same, and so is the kernel's time. The user time rose with ballots, in release 0.5.0. The journal of the history is off without an archive.
A profile shows no single cause, but further cache misses: a slot of the index needs its partition's list of terms, a Query visits the record's queue, and a Commit looks up superseded versions.
The two further processors of a busy server, which every server had, cost another 7%: the harness gives each server two, so it woke twice as many threads.

## Each change by itself

Four alternated runs of 2.5 s. Environment variables selected the variants, which all prefetch except the second.

| Variant | Thousand operations/s | Server µs per operation | Kept |
|---|---|---|---|
| Release 0.4.0 | 149, 191, 196, 203 | 74, 59, 58, 59 | |
| Before this work | 130, 163, 180, 175 | 88, 78, 74, 75 | |
| Prefetching | 157, 157, 182, 178 | 80, 79, 73, 75 | Yes; see below |
| No further processors | 174, 166, 180, 183 | 68, 71, 68, 68 | Yes, unless the server is busy |
| Syncs 4 ms apart | 160, 184, 183, 191 | 74, 69, 71, 69 | As far as clients report queues |
| Batches follow the foreign delay | 187, 189, 198, 210 | 66, 64, 63, 61 | Yes |
| All | 189, 197, 214, 215 | 59, 58, 57, 55 | |

**Prefetching.** Both ends of a connection look at a batch's frames before they decode them, and load the index entries or the jobs in several passes, so that the misses overlap.
In profiles on ten cores, that halved the time in the index, and removed most of that in `holdReply`: about 5% of the servers' samples and 7% of the clients'.
At the peak the gain is within the noise. One client with 512 calls on ten cores completed 60, 71 and 62 thousand operations/s, against 59, 62 and 58.

**The foreign delay.** [Longer batches had helped 64 clients and halved one](flat-first-round.md#longer-batches-help-64-clients-and-hurt-one), because a lone client's queueing comes from its own burst.
The first read of a batch to finish has waited only for other work. If the client waits so long that the servers become idle, that sample falls to zero, so the rule corrects itself.
A local, saturated client keeps a batch open for four times that delay's excess over 2 ms, up to 30 ms. One client with 512 calls completed 61, 58 and 64 thousand operations/s with it.
Two cases are excluded. With values of 64 KB one run lost 18%, and in a model a client whose calls wait for slots lost 21%.

**The sync interval** is the median queueing delay that clients report, from 1 to 5 ms. A dominant client's reports do not count, so an import keeps 1 ms.
On ten cores, syncs per operation fell from 0.046 to 0.034. Twice that interval gave 0.026, and no further gain in its one run.

## What failed

| Attempt | Result |
|---|---|
| Sync less often by admission's level of pressure above 5 ms | The level hardly rose, and the syncs per second did not change. |
| Transparent huge pages for the servers' heaps, by `madvise` | 182, 189, 188 against 181, 157, 190 thousand operations/s: not established |
| The same for the load process | 110, 123, 169 thousand. The experiment collapsed pages twice a second, which probably stalled the process. |
| Estimate the foreign delay as the queueing delay less 50 µs for each job | 195, 191, 196 thousand, but that constant is wrong for other values and machines. |

A cache of values was not built. At ten reads for each write, a version's value is read about once on each member.

## Remaining distance

An operation at the peak takes about 126 µs: 58 in the servers and 68 in the clients and the agent. A third of etcd's CPU time would be about 75.

| Side | Now, µs | Roofline, µs | Method |
|---|---|---|---|
| Clients | 68 | 9 | [Unit costs](flat-first-round.md#distance-to-the-roofline) |
| Servers at the peak | 58 | About 12 | An estimate: 0.09 writes with nine copies at 8 µs each for TLS, SHA-256 and the page cache, 3 µs for a read's value, and 0.3 µs for each of nine small messages |
| Servers of `workstations` | 369 | 126 | [A program without protocol logic](server-speed.md#remaining-distance) |

Both profiles stay flat. The largest shares of the servers' time on ten cores are context switches and wakeups (about a fifth) and the group commit. Three steps are left, of which none was built:

- One goroutine that polls all connections of a congested server, as it already does for datagrams.
- Fewer second rounds. A quarter of the reads meet a write that is pending for a whole loaded round trip.
- Prefetching for datagrams, which needs a batch to be opened before it is executed.

The start of the command is still the worst gap between the interfaces. `maskstore --version` takes 12.4 to 13.7 ms, against 10.1 to 11.2 in release 0.4.0.
Package initialization is about 5 ms of that, and no package takes over 0.8 ms. Compiling the gateway's patterns and the FHIR schema on first use would save about 1 ms.

## The tail after a fault

The guess was that a killed server still ranked among the first x. Counters showed that it never did. Instead, **each of 613 reads over 250 ms had a write-back refused as overloaded**, with or without a fault.

The log's size limit includes the retained values, up to the size of the live data. Near the limit the server released those values early, which lowered the limit at once,
but freed nothing until their segments were compacted. All members then refused Stores at the same moment, for about half a second. In `fault-onset` that moment depends on the rate, and can fall in the second of either fault.
Only a small log with a high rate of overwrites gets there, such as that of a benchmark or a hot record.

Now the allowance falls only as bytes are written, compaction starts half an allowance before the limit, and write-backs may exceed the limit by 1%. The three were not timed apart.
In 22 s of `peak` with 20,000 keys on ten cores, the highest read p99.9 of a second fell from 930 to 163 ms, and the write p99 from 287 to 104 ms.

That was not the whole cause. With this fix alone, one run of `fault-onset` on ten cores had a ratio of 2.2 at the kill, and its median read rose from 27 to 42 ms. Two fifths of the plans then have a
request that fails at once, and so no flat round, in a load process that is nearly saturated. With the longer batches one such run had 0.9. [The full-size runs](figures-0.7.0-one-machine.md#a-fault-under-load) have both changes.
