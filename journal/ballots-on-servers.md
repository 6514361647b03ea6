# Ballots on the servers and on the wire

**Decision:** the rules for promises are a pure package, terms live in the manifest, versions are coded as differences, and a map that earlier programs cannot parse activates all of it.

## Refusing programs without ballots

After the activation, a client of 0.4.0 must get no answer: it counts a commit in any ballot, and so could return a version that was never chosen.
Such a client may have a cookie and make no handshake for 17 days, so ALPN does not stop it.

| Option | For | Against |
|---|---|---|
| A map entry that 0.4.0 ignores, and a revision number in every datagram | The server can answer `forbidden`. | A server or agent of 0.4.0 would install that map too, and go on with the old rules. Each request path needs a check. |
| **A map field that 0.4.0 cannot parse** | One rule stops clients, servers, agents and the administrator's commands, over both transports. | The old client's error is `wrong map`, which the runbook has to explain. |

The design called for the first option, because it assumed that old programs ignore unknown map entries. They ignore only further extension lines, and refuse an unknown field.
The field's name, `requires_release_0.5.0_since_epoch`, is what an old program prints when it finds such a map on its disk.

The per-connection checks of the revision were deleted. They would have been wrong here: a cookie from before a server's upgrade says revision 4, and would have blocked every Prepare.

A later map without the field is refused, because an old copy of the administrator's directory could otherwise end all promises. `reconcile` keeps the activation if either side of a fork has it.

## A full page in one datagram

A reply has room for 1,172 bytes. With fixed fields, the 13 versions of an edited record's page took 1,416 bytes in the prototype.

| Option | Result |
|---|---|
| A page of 9 pending versions | It fits, but a burst needs a third more paging rounds, also on records that were never edited. Not built. |
| Varints | A term after a recovery takes 6 bytes, and a round that liars have raised as many. Then 13 versions take about 1,200 bytes. Not built. |
| **Differences from the previous version in the frame, and a table digest of 16 bytes** | 1,117 bytes for a whole Prepare reply, with 13 unrelated chains and such terms and rounds (`TestFullPageOfAnEditedRecordFitsInOneDatagram`). |

Sixteen bytes suffice because only trusted clients write tables, so a liar needs a second preimage and not a collision.

## Refusals are statuses

A preempted Store and a declined Prepare carry results, so a flag in an `ok` reply was the obvious form. They are statuses instead, because code that counts `ok` replies as acknowledgements then fails safe.
The first version of the server forgot to set the status of a reply with a body, and acknowledged every refused Store. A manual `put` found that before the unit tests existed.

## Further pages of a Prepare

The design let a writer read further pages with Read. A Read hides the versions that await fsync, so its page could exclude a version that the server acknowledges a moment later.
A Prepare with a cursor therefore returns such a page, and promises nothing. Repeating the promise instead would preempt any writer that has come between.

## Inspections of superseded versions

A server used to report that no inspection can have missed a version once it had committed any higher one. With ballots, a higher commit no longer makes the version stable, so the client still counts holders.
The server now keeps each superseded version's inspection number, and reports none only after a commit of that version, or of a higher one in its ballot.

## Where terms and tables are stored

Terms are in the manifest and not in the log. Compaction then needs no rule for them, one replacement covers all partitions, and the manifest's reserve lets an advance succeed on a full disk.
The price is three syncs instead of one, for an operation that follows only a restart. A term becomes visible only after it is saved, because an agent counts a report as an acknowledgement.

A request table follows its value in the same entry, with a checksum of its own. A read of the value does not read a table of up to 62 KiB, and a Query does not read a value of 4 MiB.

A promise takes memory only while it is above the floor and the committed ballot. A server that discards a corrupt version therefore drops the partition's floor, since that version may have been the only trace of a promise.

A version in the ballot (term, 0, 0) keeps its index slot of 80 bytes, because the slot's tag names one of the partition's few terms. Only a record with another ballot, a sequence or a table takes 80 more.

## What went wrong

`wire.Version` grew from 80 to 120 bytes, and two formats wrote it with `encoding/binary`: the provenance of a settled record, which is stored, and the announcements that clients of 0.4.0 exchange.
Both changed silently, and every round-trip test passed. A pinned failing seed of the simulator began to pass, and a comparison of its traces showed announcements that were 40 bytes longer.
Both formats now use the frozen `wire.PackedETag`, and have tests of their bytes.
