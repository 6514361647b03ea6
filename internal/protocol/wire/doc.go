// Package wire defines the messages between clients and servers and their binary encoding.
//
// # Frames
//
// A frame is a 4-byte body length and the body. Integers are big-endian. A list or byte string starts with a 4-byte
// count, and a flag is one byte. A version starts with its form (1 byte). Form 0 is the zero version. Form 1 has a
// counter (8), a Unix time in nanoseconds (8) and the value's SHA-256 (32), form 2 adds an origin (8) and a sequence
// number (8), and form 3, which only migrated data (docs/runbooks/upgrade.md) has, a register's ballot (16). A
// version with a ballot has further forms. A map ID is an epoch (8) and a hash (8). layout.go defines every field.
//
//	request: kind (1) | ID (8) | deadline (8) | queueing delay (4) | map ID (16) | record ID (16) | arguments
//	reply:   kind (1) | ID (8) | status (1) | state (1) | [map ID (16)] | results
//
// A reply has a map ID for Exchange, Status and the status wrong map. It has results only with the statuses ok,
// preempted, declined and missing group.
//
//   - 1 Query. Results: highest counter; pending count, or 2^31 plus the smallest value size that the disk refuses.
//   - 2 Store. Arguments: flags (1: write-back; 2: sent by recover; 4: encrypted by the sender), version, value.
//     Results: whether the server holds a higher version.
//   - 3 Commit. Arguments: version. Results: no reply.
//   - 4 Read. Arguments: value choice, small values only, cursor, window. Results: committed version, the 12 highest
//     pending versions up to the cursor and their marks, truncation flag, size of the highest value, optional value.
//   - 5 Fetch. Arguments: value choice, small values only, up to 12 versions. Results: committed version, versions
//     held and their marks, optional value.
//   - 6 Exchange. Arguments: signed map, signed revocation list, revocation version, accusations. Results: the
//     server's signed map and revocation list, where they are newer.
//   - 7 Status. Results: partition counts by state, record count, stored bytes, undecided count and records, storage
//     failure flag, full disk flag, accusations, release, disk position, an empty list, and a flag if a full disk has
//     space for a map.
//   - 8 Summarize. Arguments: partitions. Results: state, hash, record count and undecided count of each. A former
//     member's undecided count is 1 while it has unread copies (docs/recovery.md).
//   - 9 List. Arguments: partition, limit, optionally the ascending short IDs (docs/recovery.md) (4 each) of the only
//     records to list; the record ID is the first to list. Results: each record's ID, state, committed, pending and
//     marked versions; whether more records follow; a last byte 1 if read errors may hide versions of the partition.
//   - 10 Activate. Arguments: partitions, boot ID, undecided and decided records, and in place of the limit the
//     number of the map's forked memberships that the sender has fenced.
//   - 11 Mark. Arguments: versions. Results: mark number.
//   - 12 Remove. Arguments: boot ID, mark number, versions.
//   - 13 FollowUp. Arguments: no request; has the ID of a Read with a window. Results: committed version, at most one
//     version that became pending and its mark.
//
// Kinds 14 to 16 are reserved. Later sections have the kinds from 17 on.
//
// In place of a revocation list, the administrator may send a server a signed delta: the new entries and the next
// list's signature. The server reconstructs that list from its own and verifies it. If that fails, the administrator
// sends the whole list.
//
// Kinds 6 and 8 to 10 share one layout of arguments, and kinds 11 and 12 another; the table lists those that each
// kind uses. The results of kinds 6 to 9 and 11 start with the server's boot ID (8) and revocation version (8). A
// catch-up ignores a source whose summaries name a version that the target has not received. A request of kind 1, 2,
// 4 or 5 may set the highest bit of its ID, which a client ignores in replies. Its results and follow-ups then end
// with the opening ID (8), the latest inspection's number (8) and that of the last one that may have missed their
// versions (8). Marks are a 2-byte bit set that follows a nonempty list of versions. An optional value is a flag and,
// if that is set, a version and a byte string.
//
// Kinds 8 to 12 require the repair or admin role, and internal/protocol/access has the senders of every kind. From
// its start to its first Activate, a server treats an admin as a client unless it holds the authority's key
// (docs/security.md). To prove that, the administrator presents a copy of its certificate for the authority's key,
// whose subject key ID is the 12-byte hash of its own key.
//
// The statuses, from 0, are ok, wrong map, not a group member, recovering, overloaded, forbidden, invalid request,
// disk full or failed, stale boot ID, awaiting a floor, preempted, declined and missing group. The states are active,
// recovering and incomplete. An Exchange reply has the state recovering if the server enforces suspensions
// (docs/recovery.md).
//
// Requests are pipelined, and replies may arrive in any order. A reply counts only if it has the ID and kind of an
// outstanding request to that server. A client ignores a duplicate, late or unknown reply. It accepts up to 8
// follow-ups, until 50 ms after the window has ended. Either end closes the connection on a frame that does not
// decode, and a client does so at the header of a frame that is larger than any request allows that was sent since
// the connection last had none unanswered. Only those frames, and a value larger than its request allows, count as
// malformed.
//
// # Ballots
//
// This section has the messages of the write protocol (docs/protocol.md). A varint is an unsigned LEB128 number in
// its shortest form.
//
// # Versions
//
// A version with a ballot adds 4 to its form, and also 8 if it has a nonce, and 16 if it has a request table:
//
//	version: form (1) | term | round | [nonce (8)] | counter | time (8) | digest (32) | [origin (8) | sequence] | [table digest (16)]
//	ballot:  term | round | nonce (8)
//
// The term, round, counter and sequence are each the difference from the previous such number in the frame, as a
// zigzag varint. The versions of one record have similar numbers, so a full page of an edited record takes about
// 1,120 bytes, and fits in one datagram. The table digest is the start of the table's SHA-256. Servers store any
// bytes that match that digest, and internal/protocol/requesttable defines their encoding.
//
// # Optional fields
//
// A frame with optional fields adds 64 to its kind. A varint with one bit for each present field then follows the
// header, and the fields follow in the order of their bits, before the arguments or results. A field that has its
// zero value is absent.
//
// A request has these bits:
//   - 1: The lowest ballot that the server may promise, with the writer's nonce. Used by Query, Prepare.
//   - 2: Table choice (1): 1 asks for a table of up to 256 bytes, and 2 for any table. The table is that of the
//     version which the value choice selects. Used by Query, Prepare, Read, Fetch.
//   - 4: The request table, as a byte string. Used by Store, Install.
//   - 8: The round (varint) to which a server that admits the version raises its promise. Used by Store.
//   - 16: No bytes. Another write has replaced this one, so the server verifies the value, keeps nothing and
//     acknowledges. Used by Store.
//   - 16: No bytes. The reply may have the server's clocks. Used by Query, Prepare, ReadJournal.
//   - 16: No bytes. The reply may have the server's missed writes. Used by List.
//   - 32, 64: The writer's ticket ID (8), and the shortest duration of its turn (4, in microseconds). An agent's
//     duration without an ID reserves the record (docs/recovery.md). Used by Query, Prepare; the ID also Ticket.
//   - 128: No bytes. The ballot replaces a write-back, so the reported size limit includes the disk's reserve for
//     write-backs. Used by Prepare.
//   - 256: A list of up to 64 hashes (8 each) that clients of release 0.7.0 send, and that servers ignore. Used by
//     Query, Prepare, Read, Fetch.
//   - 512: The prior inspection (docs/protocol.md): an opening ID (8) and a number (varint). Used by Store.
//   - 1,024: No bytes. The reply has the digest of its entries instead of the entries. Used by List.
//   - 1,024: No bytes. The reply may report records outside the server's groups. Used by Status.
//   - 1,024: No bytes. Clients of release 0.7.0 set it, and servers ignore it. Used by Query, Prepare, Read, Fetch.
//   - 2,048: No bytes. The reply may describe the record's load. Used by Query, Prepare.
//   - 4,096: No bytes. The request is routine (docs/protocol.md), and no inspection. Used by Summarize, Sketch, List,
//     Read.
//   - 4,096: No bytes. The write is blind, so the journal records a read only if the reply has a value. Used by
//     Prepare.
//   - 8,192: No bytes. The reply adds 3 to the state of each partition whose term is unchanged (docs/recovery.md).
//     Used by ReportTerms, Advance, SetFloor, Reinstate.
//   - 16,384: The call's priority (docs/transport.md) (1). Only on a connection. Used by Query, Prepare, Read, Fetch.
//   - 32,768: No bytes. The reply may have a held serial. Used by Query, Prepare.
//   - 65,536: Up to 16 queries, as in SearchChunks. The reply may prove their absence (docs/conditional-writes.md).
//     Used by Prepare.
//   - 131,072: No bytes. The writer keeps its turn (docs/conditional-writes.md). Used by Store.
//   - 262,144: An index (1) and a count (1, up to 5). The reply has that one of as many equal parts of the value
//     (docs/protocol.md), if it has at most 60 KiB. Used by Fetch.
//
// A reply has these bits:
//   - 1: The record's promise, as a ballot. Used by Query, Prepare, a preempted Store.
//   - 2: A request table, which the client identifies by its digest. Used by Query, Prepare, Read, Fetch.
//   - 4: The superseded versions that were once committed, as a bit set (2). Used by Fetch, FollowUp.
//   - 8: No bytes. The results end with a page and an optional value, because the server has declined the Query or
//     executed it as a Prepare. Used by Query.
//   - 16: A ticket's (docs/conditional-writes.md) state (1), whether the server holds its announcement, a version, an
//     outcome (4), and a list of up to 512 announcements. Used by Ticket, and its FollowUp.
//   - 32: No bytes. The server treats this agent as a client until it sends an Admit. Used by Status.
//   - 64: The SHA-256 (32) of the encoded list of entries. Used by List.
//   - 128: The record's recent plain writes a second (docs/protocol.md) (varint). Used by Query, Prepare.
//   - 256: No bytes. Three or more reads of the record await follow-ups (docs/protocol.md). Used by Query, Prepare.
//   - 512: The server's wall clock and monotonic clock (docs/conditional-writes.md), in microseconds (8 each); a zero
//     byte, the ID of its start (2), and its uptime in milliseconds (5). Used by Prepare, a Query with a page, and
//     ReadJournal, which has only the wall clock.
//   - 2,048: A list of up to 4,096 missed writes (docs/recovery.md) of the partition, from the request's record on:
//     record ID, and the term, round, nonce, counter and time (8 each) of a lower bound. Used by List.
//   - 4,096: No bytes. The server has records outside its groups. Used by Status.
//   - 8,192: The serial (varint) that the server has held for 15 minutes (docs/conditional-writes.md). 2^64−1 stands
//     for the whole table of its committed version. Used by Prepare, and a Query with a page.
//   - 16,384: The serial (varint) of a committed table in which, and in whose chunks, none of the request's queries
//     match. Used by Prepare.
//   - 32,768: No bytes. The record is hot (docs/protocol.md). Used by Read.
//
// A Query with bit 1 also has the arguments "value choice" and "small values only". The window of a Read may last 150
// ms instead of 50 ms.
//
// # Further requests
//
//   - 17 Install. Arguments: Those of a Store. Results: Those of a Store, once the version or a higher one is
//     committed.
//   - 18 ReportTerms. Arguments: partitions. Results: boot ID (8), change count (8), count of partitions without a
//     floor (4), count of promises (4), and each partition's state (docs/storage.md) (1), term and floor (varints).
//   - 19 Advance. Arguments: a partition (4) and a term (varint) for each partition. Results: Those of ReportTerms,
//     once the terms are on disk.
//   - 20 SetFloor. Arguments: boot ID (8), and those of Advance. Results: Those of ReportTerms.
//   - 21 Endorse. Arguments: the boot ID (8) of a restarted server, and a byte 1 if the endorsement is only for a
//     MarkStaleDisk. Results: An endorsement (docs/security.md) of the calling agent: a flag that says whether the
//     signer's list is current, its certificate, and a signature.
//   - 22 Admit. Arguments: up to 64 endorsements. Results: None. The status is forbidden if they are too few.
//   - 23 Prepare. Arguments: Those of a Read. With a cursor it promises nothing, and only returns a further page.
//     Results: Those of a Query, and then those of a Read. The page also lists the versions that await a sync, as
//     marked.
//   - 24 Ticket. Arguments: window (4, up to 4 s), action (1), order and end position (a counter and a sequence each,
//     as varints), client's time (8), lease (4), whether the write is plain, request ID (8), size of the patch (4),
//     the named value's digest prefix (8), announcement of up to 16 KiB. Times are in microseconds. The actions are 0
//     wait, 1 collect, 2 renew, 3 release, 4 join unless the queue is full, 5 collect the next batch, and 6 join
//     late. Results: Only reply bit 16. The states are 0 waiting, 1 invited, 2 next, 3 has the turn, 4 recorded, 5
//     passed and 6 refused.
//   - 25 Heartbeat. Arguments: the agent's random ID (4). Results: The IDs of up to 2,048 agents (docs/recovery.md)
//     that have sent one in the last 3 s, strictly ascending. It is accepted under any map.
//   - 32 Sketch. Arguments: partition (4), cell count (4, from 4 to 4,096). Results: boot ID (8), 8 zero bytes,
//     record count (4), short IDs of the undecided records, cells (16 each), checksum (8), 128 counters (1 each).
//     internal/protocol/sketch defines the last three. The reply has the state of the partition.
//   - 33 FetchBatch. Arguments: up to 1,024 record IDs. Results: The value and the table of the committed version of
//     each record, in order, as far as they fit in 512 KiB. Both are empty for an absent record, or if they exceed
//     128 KiB together.
//   - 34 InstallBatch. Arguments: whether a recovery sends it, and up to 1,024 times a record ID, a version, a value
//     and a table. Results: None. The status is ok once every Install has that status, and otherwise the first other
//     one.
//   - 35 ReadJournal. Arguments: journal ID (8), offset (8). Results: The ID and offset of the first entry, and up to
//     4,096 journal entries (docs/history.md): event (1), time (8), client ID, record ID, version. Only repair agents
//     may send it, under any map.
//   - 36 Reinstate. Arguments: boot ID (8), partitions. Results: Those of ReportTerms, once each partition that may
//     be reinstated (docs/recovery.md) is recovering.
//   - 37 ExchangePositions. Arguments: the stamps of up to 32 tables (docs/recovery.md) that the agent has merged,
//     and its own stamp and signed table of up to 2 MiB, or zeros. A stamp is a writer's ID (8) and a sequence number
//     (8). Results: The server's stamp and table, if the agent has merged neither that nor a later one of its writer.
//     Otherwise the server takes the agent's table, and returns only the stamp. It is accepted under any map.
//   - 38 ReportOpeningTerms. Arguments: partitions. Results: Those of ReportTerms, with only the boot ID and the
//     terms with which the data directory was opened. Then directory ID(8) and directory number
//     (docs/recovery.md)(8), or zeros, and whether a term has risen since the opening. It is accepted under any map.
//   - 39 RefuteMissedWrites. Arguments: missed writes (docs/recovery.md) that the server may forget: record ID (16),
//     term, round, nonce, counter and time (8 each). Results: Up to 64 others that are 5 s old.
//   - 40 SearchChunks. Arguments: up to 64 chunk chains (docs/conditional-writes.md): slot (1), chunk count (varint),
//     digest (16); up to 1,024 queries: ID (8), and whether it is a tag. Results: For each chain that the server
//     cannot search, the slot and index (varint) of a missing chunk. Then the matches: slot, query index and serial
//     (varints), outcome (4), ETag.
//   - 41 FollowJournal. Arguments: Those of ReadJournal, the ranges of records that the sender archives, and its lag
//     (4, in microseconds). Results: Those of ReadJournal for those ranges, the server's clock (8), the count of
//     skipped entries (4), whether more follow, and the archives that have recently followed the journal. Only repair
//     agents may send it.
//   - 42 Vote. Arguments: round and nonce of a ballot (docs/map-vote.md), the boot ID with which to rejoin or 0 (8
//     each), a signed proposal or none. Then, for self-healing (journal/self-healing.md): a flag for each server that
//     has answered, a window (8), and the digest of an amendment (32). Results: The promised round and nonce, the
//     boot ID, whether the voter is complete, and its proposal unless the request had one. Then a flag for each
//     server that was reported within the window, and an endorsement.
//
// Under a map without ballots, a server refuses Advance and SetFloor.
//
//   - missing group: A client of release 0.7.0 has omitted a part of a Store's table, and must send all of it.
//   - awaiting a floor: The server has lost its promises, and answers no Query, Prepare or Store of this partition
//     until an agent sets a floor.
//   - preempted: The server will not acknowledge this Store, and has kept nothing of it.
//   - declined: Another writer has the turn, so the server has promised nothing.
//
// A Store or Install is invalid if its version is above the committed one and has a lower ETag, because a breached
// agent could otherwise bring back an old ciphertext. That rule does not apply to the administrator, or to an Install
// of a record that is not active.
//
// # Commands
//
// A command changes the state of a disk or a partition, and has no results. It names the state that its sender has
// seen, so a duplicate has no effect.
//
//   - 26 MarkStaleDisk. Sender: repair, admin. Arguments: boot ID (8), and a byte 1 if a Reinstate may undo the mark.
//     Effect: The directory is an old copy (docs/recovery.md). Every partition becomes incomplete, and the directory
//     takes a new ID.
//   - 27 ChangeDirectoryID. Sender: repair, admin. Arguments: directory ID (8). Effect: A directory with that ID
//     takes a new one, and keeps its states.
//   - 28 AcceptDisk. Sender: repair. Arguments: opening ID (8). Effect: The agent has found no old disk, so the
//     server may drop the position of its first start.
//   - 29 ResetPartition. Sender: repair, admin. Arguments: record ID (16), version. Effect: If the record is
//     incomplete and has that version, the server empties its partition (docs/recovery.md).
//   - 30 MarkIncomplete. Sender: admin. Arguments: boot ID (8), record IDs. Effect: The records, which recover has
//     found disputed, become incomplete.
//   - 31 ConfirmCopies. Sender: admin. Arguments: boot ID (8), partitions. Effect: recover has read a former member's
//     copies (docs/recovery.md).
//
// The first three are accepted under any map.
package wire
