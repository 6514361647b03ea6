# A faster replay at the start

## Problem

A server with 3.3 million records took 6 to 11 s to replay its log, of the 10 s that a whole catch-up may take. Its index files had 927 MB, with a value and a commit entry for each record.
Reading and checking them took 0.8 s. Most of the rest was cache misses and page faults in the growing tables, and the map of pending versions.

## Options

| Option | Outcome |
|---|---|
| Checkpoint the index | It would read 270 MB, in about 0.5 s (computed). But it is a further format that compaction, discarded versions and unreadable tails must all keep consistent. Not built. |
| Size the tables in advance | With the right size hard-coded, 4.2 instead of 5.7 CPU seconds. The record count is not stored, and the log's size overestimates it up to fourfold. Not built; it is the next step. |
| Merge a value with its commit only if no entry of its partition lies between them | Few pairs merged in a log written with thousands of writes in flight. Replaced by a cache by record. |
| The four changes below (chosen) | No new format. |

## Measurements

One server's directory with 3.3 million records of 16 bytes, in memory, opened with `GOMAXPROCS=2`. The variants ran in turn, three times, on shared cores of a busy machine.

| Variant | Seconds | CPU seconds |
|---|---|---|
| Before | 6.2, 6.6, 6.9 | 6.4, 6.7, 7.1 |
| All four changes | 2.4, 2.5, 2.7 | 4.4, 4.6, 5.0 |
| Without the workers, which divide the partitions | 4.4, 4.6, 4.8 | 4.5, 4.7, 4.9 |
| Without the merging of a value and its commit | 2.8, 3.0, 3.6 | 5.3, 5.7, 6.7 |
| Without writing to a new table's pages before reading them | 2.9, 3.8, 4.0 | 5.6, 7.3, 7.6 |
| Without loading the slots of 32 entries at once | 2.4, 2.7, 2.9 | 4.5, 5.2, 5.5 |

The peak memory was 690 to 760 MiB before and after. The last change gains little more than the noise.

The first parallel version used more CPU time than the serial one. A lookup in a new table mapped the kernel's zero page, and the write that followed caused a second fault, which also interrupts the other threads.

The first cache of values had its full 2.9 MB from the start. That made a simulation of hundreds of servers allocate gigabytes, so it now grows with the log.

After a power loss, ten such servers on ten hardware threads take 7 to 10 s, so CPU time still limits that case. Uncached files were not measured.

## Disk space

A record's headers took 348 bytes in release 0.4.0, and take 540 with ballots: the ballot's 48 bytes are in the value entry and in the commit entry, each in the segment and in its index file.
That is why ten servers with 3.3 million small records need 20 GB instead of 13 GB. `Location.GetCost` still charges 348 bytes, so a log of very small values starts to compact with less garbage than intended.
