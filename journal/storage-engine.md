# Storage engine: Pebble or a log

**Decision:** a log-structured engine of our own is the only engine. `56122d1` is the last commit with Pebble: it is the default there,
behind the same interface as the log, and `go test ./internal/replica -pebble` runs the crash tests on it.

All figures are from a 32-core AMD EPYC virtual machine. "Noisy" means that other work ran on it.

## The problem

Every write is stored by nine servers, so the engine's cost per write counts nine times. Unit measurements put a synced
2 KB write at 60 µs of CPU in Pebble and 18 µs in a bare log, and a read at 22 to 49 µs against 5.
The replica has to keep all versions in memory anyway, to answer Query and Read without I/O and to maintain the summaries.
That leaves the engine only values to find, and an LSM tree's ordering buys nothing.

## The comparison

Pebble 2.1.7 had value separation, no compression, Bloom filters, a 96 MiB cache and one batch per group commit.

`maskstore-harness run scenarios/peak.toml`, shortened to 4 s, three alternated runs of each engine on an otherwise idle machine:

| Engine | Operations/s | CPU per operation, with clients | Servers' cores |
|---|---|---|---|
| Pebble | 90,900; 98,600; 100,000 | 290; 276; 281 µs | 16 |
| Log | 106,000; 139,000; 147,000 | 237; 196; 187 µs | 12 |

The log's median is 1.4 times the throughput at 0.70 of the CPU, and its worst run beats Pebble's best.
Latency at a fixed rate was not compared.

The log also passes every fault test. In the power loss test Pebble lost no acknowledged version, but it failed all three:

| Test | Pebble |
|---|---|
| Power loss at every file operation, 8 seeds | 35 crash images did not open: the marker file named a `MANIFEST` that did not exist. They came from Pebble's own crashable file system, which keeps a random subset of unsynced directory entries. A journaling file system may never do that. |
| EIO at every operation | A nil dereference in a background goroutine (`fileBufferedWritable.Abort`) ended the process. |
| ENOSPC at every operation | The test did not finish in 60 s; the log's takes 1 s. Not investigated. |

An empty Pebble directory also took 18 MB, and its goroutines kept it out of the deterministic simulation.

## Preallocation

Nine concurrent writers on ext4, 500 syncs each, two runs, noisy. Each cell is time / CPU per sync, in µs.

| Method | 2.3 KB batches | 32 KB batches |
|---|---|---|
| Append | 1,218 / 253; 1,105 / 229 | 1,500 / 297; 1,345 / 292 |
| `fallocate` | 992 / 201; 847 / 174 | 1,414 / 284; 1,366 / 261 |
| **256 KiB of zeros ahead of the log** | 620 / 131; 524 / 110 | 827 / 166; 793 / 169 |
| Whole file zeroed beforehand (not timed) | 641 / 126; 513 / 98 | 652 / 137; 1,036 / 173 |
| The same with `O_DIRECT` and `O_DSYNC` | 716 / 122; 527 / 99 | 573 / 100; 728 / 122 |
| `fallocate` with `O_DIRECT` and `O_DSYNC` | 1,113 / 187; 1,134 / 193 | 1,287 / 198; 1,368 / 216 |

The first guess was `fallocate`. It gains little, probably because the sync still converts unwritten extents. Zeros halve the cost of a sync
but double the bytes written, so a large batch writes none. `O_DIRECT` would need a value cache of our own.
Recycling old segments would avoid the zeros, but the torn-write rule below needs them.

## Sync rate and zeros on the whole job

At `af50dd0`, nine servers on one disk of an otherwise idle machine; three rounds of 4 s runs. The first two rows ran together, alternating with the last two.
The host took more CPU time from the first two (70, 44 and 14 s per round against 6, 9 and 4), so their third runs are the fairest.

| Variant | Read p99 at 33,000/s, ms | Write p99, ms | Write p50, ms | Peak, 1,000 operations/s | Server CPU per operation at peak, µs |
|---|---|---|---|---|---|
| Sync at once, zeros for batches up to 64 KiB | 17.9; 7.0; 7.6 | 26.7; 13.0; 12.6 | 7.2; 4.3; 4.2 | 121; 160; 164 | 92; 72; 72 |
| No zeros | 13.0; 7.7; 5.4 | 21.6; 14.0; 9.7 | 7.1; 5.4; 4.5 | 154; 161; 175 | 75; 73; 68 |
| **1 ms between sync starts** | 5.3; 5.0; 5.0 | 9.6; 8.8; 8.3 | 3.8; 3.8; 3.6 | not run | not run |
| 2 ms between sync starts | 4.9; 5.2; 4.6 | 9.1; 9.1; 8.6 | 4.2; 4.5; 4.3 | 174; 172; 176 | 67; 66; 65 |

The guess was that an interval trades write latency for CPU. It did neither: latency fell, and server CPU at 33,000/s stayed at 326 to 351 µs
per operation in every variant. So syncs are not that cost. In a noisy profile at that rate, socket calls and scheduling took about half, and the log a tenth.

Zeros show no gain on a saturated disk, although they halve a sync's time in isolation, and a server at the contract load is nearly idle.
They now apply only to batches up to 16 KiB. That threshold together with the interval was not timed separately.

## A value cache

`pread` and its checksum are 6 to 7% of a server's CPU at peak. A direct-mapped cache of 8,192 values gained nothing in three alternated noisy runs:
66.7, 64.4 and 70.9 µs of server CPU per operation against 64.8, 62.5 and 71.5, with 11 to 17 MiB more memory. It was dropped.

## The index

A Go map per partition was 9% of a server's CPU in a profile at peak: each lookup follows three or more pointers, and with 16,384 partitions
none is cached. An open-addressing table in the partition follows one. `BenchmarkRead` and `BenchmarkRestart`, 300,000 records, two alternated runs, noisy:

| Index | Lookup | Read with value | Restart | Heap |
|---|---|---|---|---|
| Go map | 1,289; 1,210 ns | 4.4; 4.6 µs | 798; 794 ms | 48 MiB |
| Open addressing | 696; 586 ns | 3.8; 3.3 µs | 558; 612 ms | 53 MiB |

Sharing one map of pending lists during replay cut a restart's allocations from 962,000 to 363,000, with no clear gain in time (546 ms).
A sorted slice was rejected without a measurement: insertion is linear, which makes a restart quadratic in the partition's size.
So was `mmap` for values: mapped pages count as resident memory, and a read error becomes a signal.

With Go's default collector, a saturated server with 300,000 records exceeded the 256 MiB budget: 300 to 321 MiB, of which about 135 were live
(index 43, connection buffers 40, superseded versions 23, log buffers 18). Building the segment index with less garbage did not change that, and `GOGC=50`
gave 279 MiB. The server's own collector tuning (connections.md) brought it to 232 and 243 MiB.

## Torn write or corruption

Treating every bad tail as corruption would make all servers `incomplete` after a power loss, with no source left. Treating it as torn
would hide the loss of acknowledged data. A second sync per batch separates the two, but doubles the write latency. The log uses the contents
instead: it writes only over zeros, so a torn batch has a missing marker or a sector of zeros, and a flipped bit produces neither.
A sector of the last batch that turns to zeros before the next batch is written remains ambiguous. It is treated as an old disk, which catch-up masks.
That proved too weak, because zeros can cover several batches; [storage-faults.md](storage-faults.md) replaces it.

## Wrong guesses

- The first crash test required that an acknowledged version is still listed, or below `committed`. It failed on both engines: a Store below `committed` is
  acknowledged with no write, and the Commit may then be lost. That is safe. The highest version for which any Commit was sent is durable at a quorum,
  so no read excludes it. The test now requires the version itself, or the value of a higher one whose Commit was sent.
- Marking every partition `incomplete` after a skipped epoch looked merely cautious. The simulation found permanent outages with no disk lost,
  because a server that is down during a change always skips one. The map now carries its history.
- Sealed segments kept their unused zeros, which a disk usage test caught.
- The crash tests looked complete, but four of ten deliberate faults in the engine passed them: no sync before a segment is deleted, a commit entry
  dropped by compaction, no truncation of a torn tail, and no directory sync at opening. Each now has a test.
