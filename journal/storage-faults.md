# Lost blocks, replaced files and full disks

**Decision:** the index file is appended after each sync, so it proves that a batch was synced and holds a second copy of its headers. The manifest has two copies,
one flipped bit is corrected, every sync checks that its file is still linked, and Stores are admitted by free space. A write still takes one fsync.

All timings are noisy: they come from a 32-core virtual machine with a load average of 30 to 80.

## The problem

In release 0.1.0, a zeroed last block dropped six synced writes unnoticed. A server whose directory was deleted kept acknowledging. One flipped header bit on each
of four servers stopped every partition. A disk full of superseded values stayed full, and disk use reached 1.8 times the documented bound.

## Telling lost data from a torn write

| Option | For | Against |
|---|---|---|
| A second fsync for a commit mark | No window | Doubles the disk's share of a write's latency |
| A length mark at the start of the segment, synced with the next batch | The window is one batch | Every fsync writes a second block. It says that something is lost, but not what, and is lost with the file. |
| **Append the batch's headers to the index file after the sync; sync that in the background** | Names the lost records. Survives the loss of the segment. Replaces the empty guard batch and the head's index in memory. | The window is about 100 ms of batches, after a power loss only. |
| Mark the partitions of every torn batch incomplete | Needs no mark | A power loss of the cluster would stop the busiest partitions. |

Only the third was built. What remains needs two faults: a power loss, and the loss of blocks that were synced just before it.
That is an old disk in the fault model, and the simulator counts it as one, as it does a second fault on the same disk.

`maskstore-harness run scenarios/peak.toml --set duration=6s --set keys=30000` at `799a9a8` and its parent, alternated:

| | 1,000 operations/s | Server CPU per operation, µs |
|---|---|---|
| Before | 81; 112; 93 | 72.1; 70.0; 74.0 |
| After | 82; 110; 100 | 72.5; 71.9; 67.1 |

`BenchmarkWrite` went from 82, 71 and 68 µs in 0.1.0 to 107, 102 and 83. It waits for rotations and index syncs, which a server runs in the background, and a rotation now
has ten syncs instead of four; that cause was not isolated. Runs at a fixed rate overloaded the machine in both versions, so latency is not compared.
The index has a side table for conditional versions, and its heap with 50,000 blind records fell from 12.6 to 12.0 MiB although a version grew from 48 to 80 bytes.

## Flipped bits

Confinement alone fails the worst case: if five of nine servers lose the same value, four sources remain for its partition. CRC-32C can locate one flipped bit, so the log corrects it.
In a value of 4 MiB, one random corruption in 128 has such a syndrome, so the result must also match the version's SHA-256 digest. The same digest saves a value whose header is destroyed.
Reed-Solomon parity would survive a whole block, at the cost of more bytes in every write; the other eight servers already are that redundancy.
A lost block with the same partition on four or more of nine servers, followed by a full restart, still needs `recover`.

## Removed and replaced files

Reopening after any change was the first plan. It turns `rm MANIFEST*` on all servers into an outage, although each process still knows everything. So the server writes the manifest again,
and compaction copies a removed segment out of its open file. Only a removed head fails the storage. A lock on the directory replaces watching `LOCK`.

Further cases that were looked for, each now a test:

- A bundle of 0.1.0 contains an empty `0000000001.segment`, so copying it truncates live data, whatever the manifest says. Format 2 has other file names.
- The bundle's manifest is byte for byte that of a server that ran and stored nothing, so both open as incomplete.
- A stale manifest made the next start delete the segments that it did not list.
- A manifest from before a wipe can have the higher generation. A directory ID tells it.
- An index file from another log would overwrite valid headers with valid ones. This was found by reading the finished code.
- A segment and its index, both emptied, looked like a new segment. A segment now starts with an empty batch.
- A directory swapped for an older copy under a running server looked like an ordinary restart.

## Full disks

A preallocated reserve file would cost every server its size, 1,000 times over in a local cluster, and a program that keeps filling the disk takes it as soon as it is freed.
Admission by `statfs` costs nothing, and gives repairs and deletions their own reserves. It does not see a quota.

The overshoot had two causes. The head rotated only between two compactions, and one superseded value kept a compacted segment for 5 s.
Nine servers, 3,000 records of 64 KiB (187 MiB), and 256 writers:

| Case | Result |
|---|---|
| Disks of 472 MiB, 20 s of overwrites | 15,838 writes, none failed, no storage failure; all servers restart |
| No limit on the disk, log limit 2.5 times the live data plus 64 MiB | Peak 796 MiB, against 757 for 2.5 times the live data plus 5 s of writes |
| **The 64 MiB only for a small log** | Peak 769 MiB, against 805 at that run's higher write rate. One run each, sampled every 5 s. |

## Wrong guesses

- Compaction used to copy a whole value to keep its commit entry, which can need more than the reserve. Copying only the commit made a segment of such copies look like garbage,
  and compaction looped forever on a full disk. The copies now count as live.
- The mutation that skips fsync stopped giving wrong answers, because the index file exposed the loss. It now skips the index writes too.
- The new faults shifted the seeds, and one exposed an unrelated stall: a conditional write whose ballot spanned an outage of 22 s then slept for up to three times as long.

## Changed fault tests

| Test | Change | Why | Commit |
|---|---|---|---|
| `TestFlippedBitAtEveryOffsetIsReportedOrHarmless` | Now `...IsCorrected`: no write may be lost and no partition incomplete. Its second pass removes the index files. | It required that some flip loses a record. | `799a9a8` |
| `TestMissingOrShortenedFileIsReported` | Replaced by `TestEveryFileCanBeRemovedOrReplaced` and `TestLossOfAnyTwoFilesOrOfAllIsReported`, which require each write or else an incomplete partition | It required that every partition is incomplete. | `799a9a8` |
| `TestZeroedSectorInLastBatchOfIdleLogIsReported` | Requires exactly the record's partition to be incomplete | The same | `799a9a8` |
| `TestCorruptValueMakesOnlyItsPartitionIncomplete`, `TestCorruptSupersededValueIsOnlyDropped`, `TestActivateIsIgnoredAfterCorruptionIsFound` | Flip two bits | One is corrected. | `799a9a8` |
| Mutation `skip-fsync` | Also skips the index writes | See above. | `799a9a8` |
| The simulator's faults | Four more kinds. A server's first flipped bit no longer counts as a lost disk, which is stricter. | New coverage | `6355cf1` |
