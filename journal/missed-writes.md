# Servers keep traces of the writes that they miss

## The problem

`recover` [served an overwritten value](bugs/recover-has-no-evidence-of-promised-writes.md) although survivors had taken part in the later write. Promises are only in memory, so no disk showed that.

## The rule

A server keeps a lower bound of each version that it may lack:

| Message | Bound | Ends with |
|---|---|---|
| The Commit of a version that it does not hold | That version | A held version at or above the bound |
| A Prepare or a Query with a ticket ID | Just above the highest version that it holds | The same, or that ticket's release, which a writer sends if it stores nothing |

It saves the traces that are 250 ms old, and all at a clean stop. `recover` asks for them with each page, and one above the selected version turns "may be stale" into "undecided". No vote, read or catch-up uses them.
The bound is not the promised ballot, because a member's round can exceed the one in which the writer stores.

| Option | Result |
|---|---|
| Durable promises | Rejected on paper. Each conditional write needs another fsync, plain writes leave none, and every conflict leaves one that looks like a lost write. |
| A pending version without a value | Rejected on paper. It would count as a vote, and `settle` could not fetch it. |
| Only Commits | Built first. The simulator's script passed, and the real one did not: on a connection, the Commit waits behind the blocked Store. |
| Commits and unreleased Prepares, in a file beside the log | Built next. A plain write sends no Prepare, so it left no trace behind a blocked connection. |
| Those and unreleased Queries | Chosen. A Query adds none while the table has 3,072 traces, so that a high rate of plain writes leaves space for the others. |

A record without a surviving version is not disputed, because `settle` would need its key (KB22).

## Agents refute traces

A release can be lost, and a writer whose ticket another one has finished sends none. Such [false traces](bugs/false-traces-keep-records-undecided.md) stayed until the record's next write.
So agents list each server's traces that are 5 s old, and read their records. A read returns every acknowledged write, so a trace above its result is false.

| Option | Why not |
|---|---|
| Every writer sends a release | It is still lost at times, cde44df9 sends none, and a hot record gets ten more messages for each call. |
| Traces expire | A server that has been cut off from its agents would forget a true one. |
| Equal summaries end the traces | They omit pending versions. |

A write whose Store follows its Prepare by over 5 s loses that trace, and leaves another only with its Commit.

## Cost

No round trip. Each Prepare or Query adds an entry to a table in memory, which took 1.1 to 1.6 µs with its removal on a loaded machine. A server that misses Stores, or whose writers take over 250 ms between Prepare and Store, syncs one file of at most 168 KiB at most once a second.
Each agent sends each server one request in 5 s, and a liar can make it read 64 records in that time.
A false trace from the last 10 s before the loss of the disks, or from a time without agents, leaves its record to `settle` although no write was lost.
That includes each write that is still running when `recover` begins in a group without a write quorum, as in three of the twelve seeds of `TestRandomReplacementsOfStoppedMembers`.
A liar can dispute every record with a trace, as it could with a forged version. Release cde44df9 ignores the file `MISSED` and the request's bit.
