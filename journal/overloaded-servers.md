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
