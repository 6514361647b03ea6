// Package storage is a log-structured store for a server's versions and values. Its
// caller keeps the index in memory. docs/storage.md is the overview for operators.
//
// # Files
//
//   - MANIFEST, MANIFEST.copy: Two copies of the format version (2), the list of segments, the server's ID, its
//     cluster map and revocation list, the incomplete partitions, the undecided records, the terms and the discarded
//     versions. The newer valid copy counts.
//   - MANIFEST.new, MANIFEST.copy.new: Empty between changes of the manifest, so that a change needs no free inode.
//   - N.segment: Batches of entries. A new segment starts at an eighth of the live data, from 8 to 64 MiB.
//   - N.index: A second copy of the segment's headers. A restart reads only this file of a finished segment.
//   - MISSED: The missed writes (docs/recovery.md), after a format version (1). If it is lost or damaged, recover may
//     list those records only as "may be stale".
//   - NUMBER: The directory's number (docs/recovery.md), after a format version (1) and the directory ID. If it is
//     lost or damaged, the server derives another.
//   - POSITIONS: The repair agents' signed table of disk positions (docs/recovery.md), after a format version (1) and
//     its stamp. If it is lost or damaged, the agents store it again.
//   - VOTE: The server's promise and accepted proposal in the vote on the next map (docs/map-vote.md), after a
//     checksum and a format version (1). If it is lost or damaged, an agent restores it.
//   - PURGED: A format version (1), the time until which the compactions for erasures (docs/erasure.md) are done, and
//     a checksum. If it is lost or damaged, the time of the last write replaces it.
//   - transfer.spool: Nothing. It is the name under which the server creates and at once unlinks each file of the
//     spool of package tlsconn. A crash can leave it behind.
//   - cookie-keys: The keys that open clients' cookies (docs/transport.md).
//   - LOCK: Keeps a second process out. The directory itself is locked too, so removing this file changes nothing.
//
// The files hold record IDs, ciphertext and request tables (docs/conditional-writes.md), never a record's key or a
// plain value. A server refuses a directory with another server's ID, another cluster's map or an unknown format
// version.
//
// format.go, index.go and manifest.go have the byte layouts.
//
// An entry is a pending value, a commit, a committed value that compaction copied, or the removal of an abandoned
// write (docs/recovery.md). A commit entry implies the deletion of every lower version. While an older segment
// remains, it may still hold a removed version. Compaction therefore copies the removal, unless that version has been
// superseded or stored again. Commits and removals are synced with the next Store, or within about 200 ms. A header's
// checksum also covers its segment number and offset. While batches are small, the log writes 256 KiB of zeros ahead
// of itself, so that most syncs allocate no block.
//
// The JSON metadata has a format version of its own. A server opens versions 1 to 3, and writes version 3, which has
// the terms. Until an upgraded (docs/runbooks/upgrade.md) cluster has activated ballots, the server writes version 2
// instead, and appends no entry with bit 6. An entry without that bit has the zero ballot and no request table. The
// field "register ballot" is zero in every new record.
//
// A data directory of format 1 opens too. The first start converts it, which reads every segment once, and continues
// at the next start if it is interrupted. Format 1 has file names of 10 digits and format 2 of 12, so copying an old
// bundle over a converted directory loses nothing. A directory of format 1 without any entry may be such a copy, and
// therefore opens as incomplete.
//
// # Recovery
//
// Every opening puts all partitions in recovering, and clients are refused until a repair agent has activated them.
// No case below needs a manual edit. A damaged segment is compacted at once, which moves its values to intact files.
//
//   - Power loss during a write: The unfinished batch, which was never acknowledged, is dropped.
//   - One flipped bit, anywhere, also in each copy of a header or of the manifest: Corrected. The checksum locates
//     it. A corrected value must match its SHA-256 digest, and a corrected manifest counts only if no copy is intact.
//   - An index file, a header or one copy of the manifest is damaged, stale or missing: Rebuilt from the other copy.
//   - A zeroed, stale, misdirected or unreadable block of values; a shortened segment; a missing finished segment:
//     The versions there are discarded, and only their partitions become incomplete. A repair agent stores them
//     again.
//   - Both copies of a header or of the manifest are lost; the last segment is missing, or is unreadable or corrupt
//     right after its last batch: The loss cannot be delimited, so every partition becomes incomplete. The other
//     segments are kept.
//   - A segment is replaced with a copy from before a recovery (docs/recovery.md): The manifest has the end of the
//     log at the last recovery, and a fingerprint of each segment's values up to there. Another fingerprint, or a
//     later value with an earlier epoch, makes every partition incomplete.
//   - Missing or empty directory: Every partition is incomplete.
//   - A finished segment, an index file or the manifest is removed under a running server: Written again from the
//     open files and from memory, with no interruption. The server checks its files every second.
//   - The last segment or the directory is removed or swapped under a running server: Every sync checks for this
//     before it acknowledges. The server reopens its storage, as incomplete if it finds less than it had stored. On
//     another directory, only the partitions that have been complete since the server's start become incomplete, so a
//     volume may be mounted late.
//   - Failed write or sync: The server acknowledges nothing more, and reopens its storage until that succeeds.
//
// A value or request table is verified on every read, and by a scrub that visits each entry once an hour. The scrub
// reads through the page cache.
//
// # Read errors and discarded versions
//
// A read error may end, so it deletes nothing. The affected partitions are incomplete, the bytes stay in the log, and
// the server tries one of the failed reads every second. When that succeeds it reopens its storage, and a partition
// whose data is all readable is recovering again. So is a partition once an agent has replaced all of its unreadable
// versions. While no file of the log can be read, the storage does not open. If read errors leave no valid manifest,
// the opening retries for 5 minutes, and then takes the manifest for lost.
//
// By the time a partition is activated, the agent has restored its records from other members, so the server gives up
// its corrupt and unreadable versions. Entries whose headers are unreadable in both files may belong to any
// partition, so their segment stays until every partition is active. An undecided record keeps its unreadable data
// until it is decided, and is recovering again if the errors end first. Where no vote decides, settle and recover
// give up unreadable data only with --discard-unreadable.
//
// After recover, the group may no longer have a version that the server has given up. The manifest then lists that
// version with the log's position, and a restart ignores the record's earlier entries up to it. Otherwise a version
// that became readable again could replace a later write that has a lower counter.
//
// # Torn write or lost data
//
// After a batch is synced and before it is acknowledged, its headers are appended to the index file. They prove that
// the batch was synced, so damage to it is a loss. A bad batch counts as torn only if the index file lacks it, it is
// the last, and part of it is still zero. If read errors hide the end of the log at a start, the next segment skips a
// number, and the batch before that gap still counts as the last. Opening rewrites and syncs a last batch that the
// index file lacks, because after a failed sync the page cache can show data that the disk does not have.
//
// # Slow disks
//
// A read that misses the page cache waits on its own thread, so it delays no other request. Up to 128 such reads run
// at once, 1,024 more may wait, and further ones are refused as overloaded. A value above 128 KiB delays the later
// requests of its connection.
//
// # Disk space
//
// A value takes its own size, the size of its request table, and 540 bytes of headers, or 670 bytes after a
// conditional write. Compaction halves the headers. A record with many request IDs also has chunks
// (docs/conditional-writes.md), which take 11 to 35 bytes for each ID of its busiest 15 to 30 minutes. They count as
// records.
//
// Compaction starts when the log exceeds twice its live data plus 8 MiB. It copies the live values out of the
// emptiest segment in steps of 512 KiB, which share the clients' syncs, and then deletes the segment. Superseded
// values stay for 5 s, for concurrent reads, and longer for an archive (docs/history.md). They stay for 0.5 s when
// space is short. Such a value keeps its segment on the disk, and further compactions wait unless space is plentiful.
//
// The log's limit is 2.5 times its live data (at least twice that data plus 64 MiB), plus those superseded values, up
// to the size of the live data (at least 64 MiB). When those values are released, the limit falls by at most a
// quarter of what is written meanwhile. Space counts as short within half of their size of the limit. At the limit
// the server accepts 256 KiB of Stores for each compaction step, and refuses the others as overloaded, so that
// clients repeat them. Write-backs may exceed it by 1%. A partition that moves to another server leaves the index at
// once, and its bytes leave the disk when compaction reaches them. However full a segment is, it is also compacted on
// one day in six if it has a replaced value, so that erased values (docs/erasure.md) leave the disk within seven
// days. A server that was down or lacked space on that day compacts it as soon as it can.
//
// The server also watches the file system's free space. As that shrinks, it compacts fuller segments, and then
// refuses one kind of request after another. It refuses last the requests that free space or finish a write. Each row
// has its own reserve, and is refused once the free space is below the sum of that reserve and all those below it.
//
// The rows follow in the order of refusal, each with its reserve:
//   - New data: 1% of the log, plus 1 MiB, plus 64 MiB for writes in flight (at most half of the disk, and none of
//     its first 24 MiB).
//   - Write-backs, the empty ballots that replace them, and repairs: 1% of the log, plus 1 MiB.
//   - Deletions, which for a server are all values under half the size of the one that they replace: 1% of the log,
//     plus 1 MiB, plus the live data of the fullest segment.
//   - Commits and compaction: 1 MiB plus four times the manifest.
//
// A Query or Prepare reports the size that the server refuses, so a write that fits on too few members stores
// nothing. If even the last reserve is gone, the server still deletes the segments without live values. It may remove
// up to four index files to make space for that. Terms still advance on a full disk, because the manifest has its own
// reserve. Reads continue throughout, and a restart needs no space unless a file is damaged or the map has changed.
// If not even the manifest fits, a revocation applies from memory until it can be saved, and the administrator's
// commands report that server as unconfirmed. A read that must complete an interrupted write needs a write quorum
// that still accepts write-backs. Without free inodes the server reports a full disk, and accepts writes until its
// last segment has 1 GiB. A quota that statfs does not show gets no reserve, and acts as a failed write.
//
// # Tests
//
// The tests of this package and of package replica inject these faults, on an in-memory file system that loses
// unsynced data:
//   - Power loss that keeps none or a random part of the unsynced data: Every file operation of eight workloads,
//     including rotation, compaction and recovery.
//   - EIO, with and without loss of the page cache; ENOSPC: Every file operation, except reads, of one workload.
//   - A flipped bit: Every byte of every file; all files at once.
//   - A torn tail: Every offset of the last batch.
//   - A zeroed, stale, misdirected or unreadable block: Every block of every file, under a running and a stopped
//     server.
//   - A removed, emptied, zeroed, shortened or stale file: Every file, likewise; the first three also for every pair
//     of files.
//   - Read errors that end after 5 or 10 s: All segments, with their index files, and with the manifest.
//   - A disk that another program fills: Every write of one workload.
//   - A disk that fills with superseded or with live values: One workload each.
package storage
