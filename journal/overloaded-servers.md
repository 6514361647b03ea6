# Writes at overloaded servers

## Problem

When separate workstations offered twice the peak, writes fell to a fifth of their rate, and the median read took over 2 s (`overload-writes`).
Admission restrains only a dominant record or client, so an even load queued until its requests expired. A write waits in that queue twice, and needs eight
members each time. Clients with 32 unanswered datagrams then moved to TLS, and their handshakes took more of the servers' time.

## Options

| Option | Verdict |
|---|---|
| Servers refuse first rounds, and never a Store | Not built. Receiving, opening, sealing and sending are about 70% of a read's cost, so refusing half of the load leaves about 55% of the peak (computed). |
| Servers drop first rounds without a reply | Not built. That is cheap, but clients take the silence for a firewall, and dial. |
| Servers refuse only reads | Rejected. At twice the peak, writes would take 60% of the capacity, and reads matter more. |
| **Clients limit their calls in flight** | Chosen. The excess costs the servers nothing, and no message changes. |

A client halves its window once in a round trip while b+1 members show over 200 ms of queueing, down to two jobs, and otherwise raises it by half (`coordinator/engine/congestion.go`).
A Store never waits for the window. The signal is each member's latest sample, because the moving average lags by several round trips at a window of two.
A client's own large transfer hides the signal: limiting its small reads would only give their share of the link to that transfer.

Waiting calls start in order, so a closed loop of callers loses none. Once a call has been refused after half of its time, the newest starts first for 1 s.
In order, every call would wait for half of its timeout.

The limit of this design is a fleet in which two calls for each client already overload the servers. The queue is then twice the number of active clients divided by the peak.

## Result

`scenarios/overload-workstations.toml` with 5,000 keys, ten servers on two cores and the load on eight others, one run each. A closed loop of 500 calls completed
5,554 operations/s, with 496 writes. Longer queues make larger batches, so the servers can do more than that. Every history was linearizable.

| Offered | Client | Operations/s that succeed | Writes/s among them | Median read, ms; a failure counts as 4,000 | Dials |
|---|---|---|---|---|---|
| 11,000/s | Without the window | 7,618 | 114 | 2,272 | 7,771 |
| | With it | 9,430 | 802 | 857 | 72 |
| 19,000/s | Without | 5,836 | 3 | 4,004 | 10,187 |
| | With | 11,033 | 682 | 1,367 | 211 |

The window, the exemption of Stores and the order of the queue were not timed apart. `TestOverloadedServersCompleteWritesAndAnswerReadsQuickly` completes no write without the window.

## A queue or a longer route

Delay alone [cannot tell](bugs/longer-route-refuses-most-calls.md) other clients' queue from a longer route. So a member's delay counts only if its reply says that it has a backlog:
every read of its datagram socket has been full for 50 ms, at some time in the last 200 ms. A lookup asks for that flag once the client's latest sample shows 50 ms of queueing.
Both conditions must hold at b+1 members, so liars cannot limit a client. The request's bit is one that earlier servers ignore in a lookup, and they are never taken for overloaded.

The window therefore does not react to a queue on a server's link, to servers that get all their load over TLS, or to servers on other systems than Linux.

The scenario above ran with ten servers on one core and the load on four shared ones, for 15 s of warm-up and 10 s measured, with the two clients alternating.
In half of the runs the load fell behind its schedule by a median of 0.5 to 2.9 s, and both clients then collapsed to TLS. The comparison is therefore rough.

| Signal | Writes/s at 8,000 and 10,000 calls/s, load on schedule | Load behind its schedule |
|---|---|---|
| Delay alone | 220; 204 | 42, 49; 0 |
| Delay and backlog | 223, 185; 229 | 5; 5 |
