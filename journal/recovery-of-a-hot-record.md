# Recovery of a hot record

## Problem

After the client's redesign, a hot record needed 5 s to recover from a pause of 3 s, 8 s from one of 30 s, and 5 s from a loss of bandwidth. The target is 3.

All runs use [the wide-area bed](figures-0.3.0-scale.md#hot-records-and-congestion), and are single runs on changing hosts unless stated. A temporary patch logged every request
and reply of a sample of the slow operations, and each machine logged its CPU time, packets and counters every second.
A series is the hot record's read p99 in ms for each second after the fault. It is normal below about 52.
In the second table, a series for the bandwidth begins up to 0.8 s before the links are restored.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| Every stalled read wrote its value back to the silent members. | A paused server received 65 to 80 Mbit/s, and 100 after 7 s, against 17 when healthy. A refused Read of 200 bytes also caused a Store of 2 KB. | Such a member gets the value only after its page. It now receives about 19 Mbit/s. |
| 2,000 clients check a paused server with a handshake each. | The resumed server computed 400 a second for 4 s, and latency was normal when they ended. Without any check, recovery took 2 s instead of 6. | For 2 s after a pause, a server refuses all but four connections at a time. It now completes about 70 handshakes instead of 1,500. |
| Audits doubled the reads. | In a congestion, 40 to 50% of the hot reads saw a newer committed version at up to b members, and each such claim started a read. In 3 s a server got 6,400 to 8,800 hot Reads instead of 5,400. | No audit after a contended read of over 100 ms. It then got 5,300. |
| The averages of an idle client keep a congestion for seconds. | Members with an inflated round trip got no window, and the read waited 50 ms longer for follow-ups. The series ended 633, 94, 72, 71, 47. | Windows use the round trip without queueing: 885, 44, 43. |
| The limit on a dominant flow reopened slowly. | Refusals went on for about 1.5 s after the queue had gone. | The allowance grows up to three times as fast. In `TestLimitEndsSoonAfterTheQueue`, 0 requests are refused after the first second, instead of 4,879. This was not measured alone on the bed. |

Each row adds to those above it:

| Build | Pause of 3 s | Pause of 30 s | Bandwidth |
|---|---|---|---|
| 604dc65 | 1708, 2291, 1810, 1210, 67, 45 | 1973, 2298, 2506, 2387, 1578, 1018, 52, 68, 40 | 2792, 1694, 841, 223, 83, 47 |
| No write-back before a page, faster limit | 1827, 1647, 932, 267, 55, 61, 41 | | 3761, 2370, 2294, 1584, 1323, 539, 72 |
| Refusing only the connections that had waited | 1715, 1294, 267, 49 | 2578, 2422, 1848, 1417, 633, 94, 72, 71, 47 | 3187, 2143, 1697, 1105, 299, 97, 58, 52 |
| Windows without queueing, no audits | 1334, 633, 86, 43 | 2427, 2124, 1610, 746, 56, 42 | 2482, 1450, 1245, 168, 53, 47 |
| Refusing for 2 s | | 2100, 1629, 1233, 67, 41 | |

## What failed

| Option | Result |
|---|---|
| No write-back to any member before its page | With two liars every other member is needed, and a late page then delays the Store too. The p99 was 115 ms. Only silent and failed members are skipped now. |
| Refusing only the connections that had waited in the backlog | After 12 s the kernel's backlog is full and drops SYNs, so their retransmissions arrive fresh. 1,550 handshakes remained. |
| A client repeats its probe at the server's first reply, and drops a queued dial. | 249 dials after the pause, against 274 without it |
| No checks at all, for a pause of 11 s and for the loss of bandwidth | 6 s and 7 s, so the audits mattered more there |
| A window of 8 requests under congestion instead of 2, and averages that restart at the first fast reply | 5 s after a pause of 11 s, against 4. Repetitions rose from 35,000 to 50,000. |
| On top of that, a Fetch before each write-back in a burst | 4 s. A server got 4,078 Fetches and 930 Stores, against 1,698 and 1,223. |
| Instead, no shedding, and follow-ups for up to 64 pending versions | 2011, 1695, 1116, 118, 53: no better |

## What remains

A server's tunnel uses about one of its two cores, and such a machine served at most about 11,000 requests a second, of which the load takes 4,200.
By the arrival rates, an outage of 10 s or more leaves 2,400 writes and about 2,600 reads waiting. They need at least 10,000 requests at each member, or 1.5 s of the spare capacity.
They took 13,000 to 14,000, because refused requests are repeated. They also come only with each operation's next retry, up to 1 s later, and a client's
window stays at two for another second. That explains 3 to 4 s. With 4 cores, the backlog is gone after 2 s.
It does not explain the tail of 60 to 75 ms after the first run below with less bandwidth. A candidate is that the congestion's losses move clients' large values
to TLS for a minute: an earlier run had 170 such dials a second afterwards.

## The final runs

At ef39347, without the patch. These are the read p99 of all records: the earlier value, and each second from the fault's real end.

| Scenario | Cores | Earlier | Afterwards | Failed |
|---|---|---|---|---|
| `pause-3s` | 2 | 47.3 | 433, 47, 49, 53, 55, 47, 49, 48 | 0 |
| | 2 | 58.2 | 442, 58, 47, 51, 52, 53, 47, 62 | 0 |
| | 2 | 62.8 | 453, 97, 54, 47, 42, 45, 47, 43 | 0 |
| `pause-30s` | 2 | 50.2 | 1452, 1399, 940, 72, 65, 50, 48, 50 | 43,141 |
| | 2 | 47.3 | 1729, 1373, 1131, 69, 47, 47, 46, 54 | 43,419 |
| | 2 | 44.8 | 1868, 1428, 1161, 55, 49, 52, 48, 49 | 43,448 |
| | 4 | 29.1 | 973, 763, 37, 57, 37, 59, 33, 40 | 42,123 |
| `bandwidth` | 2 | 46.7 | 1777, 1143, 515, 94, 73, 62, 59 | 1,630 |
| | 2 | 42.2 | 1952, 1349, 540, 85, 55, 47 | 1,166 |
| | 2 | 42.5 | 2226, 1281, 527, 101, 48, 54 | 1,634 |
| | 4 | 47.4 | 1830, 697, 48, 33, 57, 38, 55, 49 | 1,719 |
| `crashed-writers` | 2 | 69.5 | 83, 45, 79, 53, 54, 58, 52, 48 | 0 |
| | 2 | 48.3 | 81, 43, 46, 58, 49, 45, 48, 52 | 0 |
| | 2 | 71.1 | 78, 41, 44, 40, 45, 42, 52, 41 | 0 |

The earlier value covers only 4 to 6 s, and a host's stall raised it in four runs. Against 45 ms, `pause-3s` takes 1, 2 and 2 s, and `crashed-writers` 1 s each time.
