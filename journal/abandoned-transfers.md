# One budget for the memory that no caller has reserved

## Problem

A gateway bounds its memory by reservations, which end with their operations. The client held three kinds of memory outside them: the last copies of finished writes, downloads that
a read had hedged or given up, and content that only a liar had reported. The limits on the first kind were for one server (40 MiB), or applied only to paused servers or to values
above 128 KiB. So they grew with the number of slow servers, and two sites of a large cluster sufficed for a crash.

## Rule

`engine/unreserved_memory.go` has one budget of 40 MiB, which fits in the fifth of the gateway's heap limit that requests cannot reserve. docs/transport.md has the details.

- Running operations come first. Unvouched content may fill only 8 MiB, so that a liar cannot take the room for a second download.
- A read takes room for b further downloads at once. With room for one at a time, reads that had each asked two liars could hold the whole budget.
- A job marks its end with one atomic store. Nothing is scanned until jobs have left an estimated 2 MiB unanswered, so a write of 2 KB pays for a thousandth of a sweep.
- The sweep measures the queues themselves, and not the unanswered calls. A call that has timed out is forgotten while its frame is still queued.

## Options that were not built

| Option | Why not |
|---|---|
| Refuse new Stores beyond a client-wide limit, as the older limits do | It refuses running operations for the sake of finished ones. |
| Hold the caller's reservation until every copy is sent | Two slow members would then limit the rate of all writes. |
| Only close connections | It costs a handshake for each few megabytes, and fails the running requests on that connection. It remains the last step, for frames that have begun. |
| Let a running request overtake the queue | A Prepare that overtakes a Store makes the member refuse that Store, so the copy is lost all the same, and its memory is not freed. |
| Discard at every stall | On a saturated uplink every operation stalls, and most records would get only q copies. So a Store must have been abandoned for 2 s. |
| Share one copy of a value among the queues | It would also shrink a write's reservation, but a read's write-back sends a buffer that its caller then owns. |

## Servers

A server's queued replies above 8 KiB share 48 MiB. A connection charges a frame until its buffer is released, and not until its bytes are sent, because 4 MiB stay allocated until the last byte.
Smaller frames are not counted, so that ordinary reads touch no shared counter. A refusal alone would let eight stalled readers deny all large reads, so a full budget also closes such connections.

## Result, and what is not covered

With 240 servers, a site at 20 Mbit/s, another cut off and six liars at a third, 16 callers wrote and read values of 100 bytes to 4 MiB for 50 s under `ulimit -d 524288`.
All 5,612 requests succeeded, and the gateway peaked at 276 MiB (one run).

A later run had a whole lying site of 24 servers, which attached an invented request table of 1.1 MB to each promise. The gateway ran under the same limit, and all processes shared four cores at a load average of 100.
Each load lasted 35 s. When it and its network faults ended, 24 callers at once each wrote and read a value of 100 bytes to 1 MB. No answer was wrong, and none of those calls failed.

| Other sites | Load | Peak resident memory | Peak of the data segment | The 24 callers took |
|---|---|---|---|---|
| None faulty | None | | | 0.9 s |
| 1 cut off, 2 at 20 Mbit/s | 32 callers, 100 KB | 204 MiB | 256 MiB | 0.8 s |
| The same | 650 callers, up to 4 MiB | 278 MiB | 418 MiB | 1.4 s |
| 2 cut off, 2 that reply at 20 Mbit/s | 800 callers, up to 4 MiB | 283 MiB | 432 MiB | 2.2 s |
| 3 cut off, 1 at 20 Mbit/s | 1,200 callers, up to 120 KB | 276 MiB | 457 MiB | 3.7 s, and the next 24 took 1.2 s |

Without `ulimit -d`, and so with the default heap limit of 352 MiB, the same four loads peaked at 236, 372, 373 and 369 MiB of resident memory. All 24 callers then succeeded within 3.2 s. Each setting ran once.

Genuine request tables of many different records, each near 1 MB, remain outside the budget. A server's partial requests have [one of their own](transfer-spool.md).

## Cost

A member that lags by more than the budget misses writes until anti-entropy repairs them. It missed them before too, from 40 MiB on.
A server holds at most seven copies of a value of 4 MiB for workstations in memory. No format has changed.
