# The gateway's audit log

## Problem

The Exchange must be able to say which program read or changed which record. The log must not become a second copy of the patient data,
and a full disk forces a choice between an unrecorded access and a refused one.

## What an entry names

| Option | Result |
|---|---|
| The key | Readable, but keys contain patient identifiers, and logs are shipped to systems with weaker access control. |
| A plain hash of the key | Patient numbers can be enumerated, so the hash hides nothing. |
| **The record ID** | An HMAC under the cluster's secret. `inspect KEY` gives the ID to search for, and the servers and repair agents use the same one. The cost: going from an entry to a patient needs the list of keys. |

One shared token would make `client` meaningless, so the token file takes a name beside each token.

## When the log cannot be written

| Option | Result |
|---|---|
| Serve, and count the failure | Clinicians keep access, but there are disclosures that nobody can account for. |
| **Refuse** | 503 `audit_log_unavailable`, a failing `/readyz` and a critical alert. It affects one gateway, and it resumes by itself. |

A read is logged before its result is released, also if the result is "not found". A write cannot be undone, so it gets a `started` entry first. If only its
second entry fails, the caller still gets the true result: a 503 would claim that the write had no effect.

Refusing has two consequences that I missed at first:
- Logging requests with a wrong token would let anyone fill the disk and stop the gateway. Those are only counted.
- A load balancer sends nothing to a gateway that is not ready, so no request would ever show that the disk has space again. `/readyz` retries with a `resume` entry.

## Durability

This was the first decision. Since [a power loss lost entries](bugs/audit-entry-not-synced.md), the gateway syncs before it responds, and concurrent requests share the fsync.

Appending 220 bytes, three rounds of 500, on a busy 32-core AMD EPYC virtual machine:

| | Median | p99 |
|---|---|---|
| `write` | 0.9 to 1.1 µs | 4 to 7 µs |
| `write` and `fsync` | 180 to 240 µs | 1.6 to 3.4 ms |

A read through the gateway takes about 1 ms there, so an fsync for each entry would put the workstation's disk into the read p99, and a desktop disk is slower than this one.
The gateway writes each entry before it responds and syncs once a second. A crash of the process loses nothing; a power loss can lose a second of entries.

## Rotation by other programs, up to 0.4.0

[Segment files](#segment-files) have replaced this design.

The first version looked for a rotation once a second. logrotate compresses and removes a renamed file within milliseconds, so the rest of that second went to a deleted file.
The manual forbade `copytruncate`, which many sites use by default. Entries found after 32,000 reads by eight callers, with the real logrotate and `compress` about every 0.7 s:

| logrotate mode | 0.1.0 | Now |
|---|---|---|
| `create` | 12,354 | 32,000 |
| `nocreate` | 13,044 | 32,000 |
| `copytruncate` | 31,891 | 32,000 |

| Option | Result |
|---|---|
| Reopen on SIGHUP | Correct only if every site configures it. Not built. |
| Check the path before each write | A process that is paused between the check and the write still loses the entry. |
| **Check before and after each write** | The second check proves that the entry was in the file before the rename. The first one only avoids duplicates. |
| Detect a truncation by the file's size | A second gateway can regrow the file before the first one looks. |
| **Detect it by rereading the last own line** | The gateway cannot know where the copy ended, so it appends its last 30 s again. Each entry therefore has an `id`. |

An entry now costs six system calls, not one. `copytruncate` can still lose entries if the two steps are over 30 s or 65,536 entries apart, or if the gateway stops between them.

Further cases:
- From logrotate's behavior as I know it, not reproduced: it creates the next file exclusively, and renames one that is in its way. So the gateway waits 50 ms before it creates the file itself.
- Another process can leave a partial line. An entry that lands behind one is written again, which also replaces the check at start-up.
- A pipe as the audit log blocked every request for good once it was full. It now has a write deadline, and counts as unwritable.
- The directory is synced after each open. A removed directory is not recreated, because it may be a mount point.
- A limit of eight attempts for each entry was a mistake: back-to-back truncations in the test exhausted it, and an entry was refused. Only a rotation now causes another attempt, so there is no limit.

## Segment files

By 0.4.0 the log had 932 lines, about half of them to survive `copytruncate`: a buffer of recent entries, a second copy of it in two spool files, and their replay.
Nine bug files concern that machinery. It still [lost entries](bugs/copytruncate-loses-audit-entries.md), because the gateway cannot see when another program makes its copy.
Each restart after a rename also appended the rotated entries again.

The rule is now that only the gateway changes a file that it is still writing. `internal/audit` writes segments, and renames each one when it is complete.

| Option | Result |
|---|---|
| Keep `audit.log` as the open segment, and rename it when it is full | An existing `copytruncate` rule would go on losing entries, now without the spool. |
| Make `audit.log` a symbolic link to the open segment | A script that truncates follows the link. Windows needs a privilege to create one. |
| Refuse to start with `audit_log_file` | Nobody can miss the change, but upgrading a package would stop the gateway of every workstation. |
| **Write to a new directory, which for `audit_log_file` is that path with `.d`** | An old rotation rule finds nothing to damage. A log shipper gets no entries until it is moved, so the gateway warns at each start. |
| Delete old segments after a period | Retention is a legal decision, and a wrong default destroys evidence. Not built. |

Owning the file removed further cases:

- A failed write or fsync is undone by truncating to the last durable size. So a refused read needs a correction only after a timeout, or if that truncation fails too.
- A batch is one `write`, one fsync and two `stat` calls, instead of six system calls for each entry and two fsyncs. [The gateway's timings](gateway-limits.md#cost-of-the-redesign) include that gain.
- Closing what a crash has left needs no lock. A starting gateway renames every open segment, even that of a running one. The owner checks its path after each fsync,
  and writes the batch again if the file has moved, so an archiver that reads a closed file has every answered entry.

Pipes stay, because containers send their logs that way.

**The spool of 0.4.0** is appended whole and then removed. Comparing it with the old log would save duplicates, but a rotation that has already copied that log may truncate it afterwards.
Readers drop repeated IDs anyway. An unreadable spool file stays for the next start, and nothing writes to it, so it no longer grows.

Three rules were each removed by hand, and a test failed each time: the fsync, the check of the path after it, and the small batches after a failure.
