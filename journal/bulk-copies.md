# Bulk copies

## Problem

A refill ran a read by vote for each record: ten Reads, three values and an Install, beside ten listings.
A server with 3.3 million records got 6,000 a second from two agents, and an agent received 10 kB for each record of 2 KB. A new site's records all passed through the administrator's host.

## What vouches for a copy

| Option | Outcome |
|---|---|
| One source streams a range, and b others send one digest of it | Rejected on paper. One concurrent write or lost Commit spoils the whole range, which then needs a second mechanism. So does a source that omits records. |
| One source streams a range, and b others send a digest of each record | Rejected on paper. It costs 32 bytes a record, but proves only that the copies are genuine. The catch-up must then compare the partition again, and a source can still omit records to force reads. |
| The catch-up's own listings vouch, and values are fetched by ID | Chosen. A version already contains the digests of its value and table. The same page shows that the target is current, so a partition becomes active after one pass. No source can omit a record, and an interrupted refill resumes for free. |

The first option survives as a compression: members send a digest of their page, and the page itself only if that differs.
The safety argument is in [the manual](../docs/recovery.md#why-it-is-safe).

Only active members vouch. Recovering ones would probably be safe, as they are in a read, but they matter only in the first seconds after a power loss.

## What each change gained

"Site" is two wiped servers of 24 with 335,000 records of 2 KB, and one agent on one core. "Large" is one wiped server of ten with 3.3 million records of 16 bytes, and two agents on a core each.
Agents are 20 ms away. These are single runs on ten cores; the manual has the repeated ones.

| Change | Case | Records/s | Bytes received for each | Agent's CPU for each | Agent's memory |
|---|---|---|---|---|---|
| Release 0.5.0, with four agents | Site | 9,400 to 11,800 | 10,000 | 134 to 167 µs | 422 to 479 MiB |
| Batches from one holder | Site | 21,400 | 3,260 | 38 µs | 1,580 MiB |
| Each page is compared once instead of up to eleven times, and 16,384 records are listed at once instead of 131,072 | Site | 40,400 | 2,850 | 19 µs | 469 MiB |
| Listings as digests | Site | 42,600 | 2,630 | 16 µs | 418 MiB |
| The same, without and with digests | Large | Not comparable | 740 → 206 | 10.8 → 8.6 µs | 122 → 114 MiB |
| A List sorts only its page's records, and compares IDs as integers | Large | 119,000 → 151,000 | 190 | 6 µs | 100 MiB |

The second step's two parts were not timed separately. The fifth row ran while other work overloaded the host, so its rates, 79,000 without digests and 59,000 with them, say nothing.
Sorting had taken 36% of a source's profile, and the last step lowered the sources' CPU time from 20 to 11 µs a record.

A record of 2 KB needs about 2,200 bytes in each direction, so one agent on one core nearly fills 1 Gbit/s. Its profile is flat: SHA-256, AES, copying and garbage collection.
Four agents are therefore three times as fast as one only where their links are the limit. Without a limit, the 2.2 s wait and the servers' six cores decide: 7.9 s against 6.8 s in one series, and 9.8 s against 5.9 s in another.

## Who copies ahead

| Option | Outcome |
|---|---|
| The command copies, as before | 9,000 bytes in and 3,000 out for each record, through one host |
| No copy ahead | The simplest, but each changed group would lack a member for the whole copy. |
| An extra epoch announces the joins, and agents find them in the map | It doubles the epochs that 500,000 clients download. |
| The command gives each agent a share over HTTP, and polls it | Chosen. The command receives 29 bytes for each record. |

A quarantine never copied ahead, so its records already bypassed the administrator.

## Wrong guesses

- **Liars could force a read of every record by forging their listings.** A page was complete with five listings, of which two were theirs, and then too few sources agreed with any version.
  The first simulated attack showed 5,410 Reads. The pager now waits for further listings while a missed record has no stable copy.
- **The window took the fastest batch for its base delay.** A target that already has the copies answers without an fsync. Beside a 500 ms fsync the window then collapsed to 13 records a second.
  The base is now measured again whenever the window is smallest.
- **The limit on concurrent scans counted every listed record**, so a liar could have lowered it with invented ones. It counts those that b+1 members list.
- **Six of the first 19 mutations survived their tests.** Mostly the copy during the 2.2 s wait had made the mistake, and the pass corrected it. The scripts now prevent early copies.
  For the same reason every third seed refuses FetchBatch, so that the catch-up's read keeps its coverage.

## Yielding to clients (bulk-1)

The first window accepted 500 ms of queueing, because it timed whole batches, and an fsync may take that long. Where clients shared a saturated link or CPU with a refill, their reads waited in that queue.
On ten cores for everything, the read p99 rose from 3 to 30 ms, and on an overloaded host from 6 to 736 ms, against 94 ms beside release 0.5.0's slower refill.

| Option | Outcome |
|---|---|
| A lower limit on the whole batch | Not built. It would collapse on disks with uneven fsyncs. |
| Sources pass on the queueing delay that clients report | Not built. It needs a new field, lets a liar slow every refill, and reacts only after clients have suffered. |
| Time the requests that need no fsync: the download, and an empty batch to the target | Chosen. They wait in the same links, CPUs and disks as a client's request. The 500 ms now apply only to the upload. |

The allowed delay is 10 ms, and more for a small window, so that several agents converge to equal windows. It counts from the delay under the smallest window, so a queue that others cause stops no refill.

| Case | Before | After |
|---|---|---|
| Simulator, all requests share 1 Mbit/s: median and highest read | 118 and 216 ms | 26 and 427 ms |
| Simulator, only the target's site shares it | 122 and 157 ms | 32 and 53 ms |
| Four agents at 200 Mbit/s and 20 ms refill 335,000 records of 2 KB | 10.4 s | 10.6 and 10.5 s |
| The clients' read p99.9 and write p99.9 meanwhile | 42 and 419 ms | 24 and 41 ms; 21 and 33 ms |
| One such agent | 36.6 to 38.4 s, measured earlier | 37.4 s |
| Without a limit on the links: one agent; two | 8.7 s; 5.6 s | **10.5 s**; 5.4 s |
| The clients' read p99 meanwhile | 11.5 ms; 12.5 ms | 6.2 ms; 14.3 ms |
| 1 million small records, no delay, ten saturated cores: time and read p99, two runs | 7.6 and 7.7 s; 24 and 21 ms | 7.4 and 7.7 s; 20 and 23 ms |

The last row shows the limit of the method: a queue of 10 to 20 ms is allowed, so nothing changes where it was no longer. The overloaded host was not reproduced.
The highest reads of the first row waited for listings, which the window does not cover. One page's requests to ten members take 0.4 s on that link.

The expected-failure test could never have passed: it read the clock after a wait that polls every 100 ms, and demanded less. It now times the read itself, and also checks the median and the target's link. It fails with the old window.

## Open

The cost to clients was measured only with all servers on one machine, where nine sources compute each listing's digest at the same moment.

`settle` still has its own copy of the client's rule for inspections, in `admin/recovery/survey_inspections.go`. An agent's tasks still share one mutex. That was not the limit: one core copied 116,000 small records a second.
