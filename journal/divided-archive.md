# The divided archive

## The problem

One archive followed 30,000 of the national target's 200,000 operations a second, and further archives repeated its work.
After a minute at the target it had lost 81,000 replaced values without a warning. One mutex covered every page's vote and database write, and servers kept a replaced value for 5 s.
A read took about 150 bytes, any server's outage was a gap in every audit, and `audit --patient` downloaded a value of every record that had been read.

## One archive on all its cores

`BenchmarkFollow` runs a real archive beside 480 emulated journals. Each read has ten reports and each edit thirty, so 100,000 operations a second are 1.2 million entries and 21 MB of values.
The runs below had four cores of a machine whose other cores were busy. Its cache misses took about 300 ns, and they are most of the cost. The CPU time includes about 3.5 µs for the emulated servers, or 5 µs before the fourth row.

| Change, in order | CPU for each operation | Largest lag at 100,000/s |
|---|---|---|
| 16 shards with Go maps, and sorted batches for the read log | 53 µs | 29 s after 30 s |
| The search for unconfirmed reads groups the outages by partition | 47 µs | 17 s after 20 s |
| A hash table of accesses that each page prefetches; short keys for versions; one string for a page's client IDs | 36 µs | 3.0 s |
| Fewer copies of reports, larger memtables, and a cheaper emulation | 30 to 33 µs | 1.6, 3.3 and 10 s |
| No more pages at once than cores, and polls that start at random times | 31 µs | 1.0 s |

My first guess was that the shards alone would suffice. But each of a read's ten reports missed the cache about three times in Go's maps, which was 22 of the 93 CPU seconds.
The last change saves no CPU time. Before it, all 480 polls arrived together, and a goroutine that was preempted with a shard's mutex waited behind hundreds of others while cores were idle.

The final code and release 0.7.0 then ran alternately at 100,000/s, with their directories in memory and a load average of about 80 on 32 cores:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 0.7.0 for 20 s: operations followed each second | 35,000 | 34,000 | 31,000 |
| Values lost | 13,596 | 10,988 | 15,592 |
| Now, for 40 s: largest lag | 1.5 s | 2.3 s | 4.8 s |
| CPU for each operation, and values lost | 32 µs, 0 | 33 µs, 0 | 34 µs, 0 |

So the archive follows that rate on 3.3 of its four cores, and a compaction or another process then takes it past the target of 2 s.
These are single runs, of which the first two shared their cores with other tests:

| Case | Result |
|---|---|
| Eight archives on the same four cores, at 40,000/s | Each sampled value was on exactly two. The cores were full, and the lag reached 17 s. |
| The only archive stops for a minute at 50,000/s | No value was lost. Catching up took 92 s, and a period that is read so late counts as a gap. |
| Ten million reads of distinct records by 500,000 clients | 51.6 bytes for each; a chart's audit takes 0.54 s in the archive. |

The limit is about 8 µs: decoding twelve entries, one cache miss for each, and writing 900 bytes. What stands in the way is Pebble (10 µs for memtables, flushes and compactions), the vote (8 µs), the fetches (3 µs) and the garbage collector (2 µs).

**These runs end below 3 GB.** Values are inside the LSM tree, so its write amplification of about 3 will grow with each level, and a month at the target is 30 TB on each of eight archives.
Pebble's blob files would avoid that, but keep a deleted value until enough of a file is garbage, which an erasure cannot accept.
Keys that ascend with time would avoid it too, but an erasure could then no longer find the files that still have a record's expired values. A value log of the archive's own, which an erasure overwrites in place, is the next step.

## Who follows which records

| Option | Why not |
|---|---|
| A list in the signed map | Each loss of an archive needs the administrator's key, and until then its records have one copy. |
| `archive_share = "3/8"` in each agent's file | The same, and every file changes when one archive is added. |
| **The servers name the archives that read their journals** | Chosen. It needs no configuration. |

The record IDs form 256 ranges. Rendezvous hashing gives each range two archives at different sites, and one added or lost archive replaces at most one of them. With eight archives, each follows 15 to 35% of the records.
An archive counts if b+1 members of a random group name it. It takes a range over at once, and gives one up after 41 s.

**Safety does not depend on that choice.** An archive states for each range the periods in which it has followed it. Clients ask every archive, unite the periods of each range, and intersect those of the selected ranges.
Commands of release 0.7.0 would unite the periods of different ranges, so archives divide only after `finish-upgrade`.

History does not move. A former archive keeps what it has, because it alone has the value that a record's next write replaces. It sees no later Commit, so it reads those records daily to begin their retention.
Following only the Commits was rejected, because any client can send one. If a record's former archives are all silent, the others state how long the division has existed, and the time before their own coverage is a gap.

## Values stay until they are archived

Each request for a journal states the age of the oldest write whose value may not be on the archive's disk. The server extends its retention by the largest such age, for up to three minutes, which is also the time after which an archive counts as lost.
An acknowledgement of journal offsets was rejected: a value is fetched on other servers' reports, so no offset of one journal says that it is archived.

## Reads beside a missing journal

A busy client asks five members, of which two may omit the read. With one journal missing, two reports can be all that remains of it, and two liars can invent as many.

| Option | Why not |
|---|---|
| Count the missing member among the b faulty ones | Two liars beside it would hide a read in a list that claims to be complete. |
| Make clients ask six | It costs every busy read a fifth more, for one missing journal. |
| Store every report | Liars could fill a healthy archive's disk and its audits. |
| **Store a read as unconfirmed if its reporters and the missing journals exceed b** | Chosen. A healthy group has none. Beyond 64 in 250 ms the archive declares a gap. |

## The read log

A read has two keys without values, one by record and one by client. They have the day, the time in 10 ms, the record ID and a number for the client.
Blocks of reads for each flush would be smaller, but an audit would then scan a month of blocks. Earlier reads stay in their table until they expire.

## What remains

- A new archive must be added to `repair_agents` on every host. A host that lacks both archives of a record sees gaps.
- A read during an archive's restart still gets the time of the restart, because a journal has no time for reads.
- An archive that needs over 20 s to catch up after a restart reports a gap although it has lost nothing, because its votes expire by the clock. They should expire by the journals' progress.
- No run had eight archives on their own machines, or the real transport at 100,000 operations a second.
