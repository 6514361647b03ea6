# A client that does less in trouble

## Problem

At 10a8415, a new map made 89% of the operations fail on a fifth of the contract's machines, with 1.4 million dials in 40 s. A power loss and a cold start did
the same. Fourteen paths opened a connection, five loops sent a request again under two budgets, and the transport read the global clock, so it had never been simulated.
[Connections](../docs/transport.md) describes the result. [client-load-simulation.md](client-load-simulation.md) has its load under simulated time, and [client-thresholds.md](client-thresholds.md) what fails without each timer and threshold.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who repeats a lost datagram? | The operation, through `Peer.Repeat` on its own timer. The link only says when that is due. | The register's retry tick comes 70 to 140 ms after the hedge, too late for writes at 1% loss with two sites paused. A timer in the transport cannot know that the operation has finished. |
| What refills the budget? | One request for each operation; time only after 2 s without a new operation | A flat 2 a second lets a lone call, or a closed loop, retry once in 5 s. The former 20 a second tripled a workstation's load in an outage. A capacity of 4,096 is full after 85 idle minutes, and then limits nothing. |
| How do repetitions survive 20% loss? | One that is answered returns twice its cost. The echoed transmission number shows that the first was lost and not late. | A refund for every operation that succeeds after a retry also pays for useless repetitions in a queue. |
| What bounds dials? | A token bucket for each reason. A dial that proves worthwhile returns its token, so one number bounds concurrency and waste. | One bucket for all: failed checks of dead servers then kept a wiped server's cookie from being replaced, and plain reads stalled for 2.5 to 10 s under the soak's faults. |
| A server says that its reply is too large | The request moves to TLS only if its operation is still waiting at the hedge delay. | Dialing at once lets each liar cause a handshake. A further budget for such claims worked, but took 30 lines. |
| Requests in one message | One. A client with requests to batch is busy and uses TLS, and all members' datagrams now leave in one system call. | Up to 64, with counters for each request in each message: about 100 lines more. |
| A full window | A connection if the server answers, and otherwise a refusal | Holding the requests until replies arrive (built, in "Redesign the client below the engine"). It also sends the requests of operations that have finished, and was no better on `congestion.toml`. |
| Does a handshake count toward a request's timeout? | Yes. The dial continues, and the operation retries. | Stopping the timeout needed a link state, a flag on each call and a second expiry. |
| Values of 8 to 64 KB behind a short queue | TLS for a minute, once such messages are proven lost | Pacing needs the bottleneck's rate, which is congestion control. Repeating only the missing fragments needs a new frame, and still waits a timeout for each burst. Neither was built. |
| Revoked servers | Each reply is checked. | Closing their connections when a list arrives needed a walk over all peers, and missed retired connections. |
| Backoff | Half jitter, as before | Full jitter lets a redial follow at once, and the buckets already bound the total. |

## Finite queues

At 10a8415 every Put of `scenarios/finite-queue.toml` failed. Row I1 expects a value that is at least as large as the queue to take at most twice the time of TLS.
The first redesign met that in the median, but the write that discovered the queue, once a minute, waited for a stall and a check. A probe now follows each large Store that is
20 ms and the disk's time old. It queues behind the Store, so its reply proves a loss in the network, and a deep queue gives no such proof.

Write latency in ms, with real processes and a round trip of 10 ms. Three alternated runs of 1.5 s each; the first write is taken to be the slowest.

| Value | Link, queue | First write at 604dc65 | With the probe (1f9569f) | First write over TLS only | p50 of all three |
|---|---|---|---|---|---|
| 8 KB | 100 Mbit/s, 62.5 KB | 70 to 71 | **87** | 34 to 38 | 27 |
| 30 KB | | 206 to 555 | 102 to 104 | 48 to 51 | 40 |
| 60 KB | | 527 to 535 | 124 to 126 | 69 to 72 | 59 |
| 8 KB | 10 Mbit/s, 25 KB | 139 to 182 | 126 to 141 | 81 to 101 | 75 |
| 30 KB | | 639 to 729 | 265 to 274 | 243 to 245 | 242 |
| 60 KB | | 853 to 866 | 470 | 470 | 460 to 473 |

The row's own cases, 60 KB at 100 Mbit/s and 30 or 60 KB at 10, take 1.0 to 1.8 times the first write over TLS, and up to 2.1 times its median. Smaller values at 100 Mbit/s take 2.1 to 2.4 times the first.
Their ten copies overflow the queue, although one does not. The limit of this design is the time of TLS plus the margin, the probe's round trip and the handshake's two: 50 ms, which exceeds 27 or 40.
The emulation also favors TLS, whose connections are open and whose bytes it never drops.

| Option | Result, in the simulator |
|---|---|
| The probe at the Store's timeout | 10 ms later: 122 ms for 60 KB, against 59 on open connections |
| **The probe one round trip earlier** | 113. A healthy client sends it to the members that are over 20 ms away, in about a tenth of its writes. |
| Stores above 20 KiB always use TLS | Not built. It would cost ten handshakes on every network, and leave 15 KB at 10 Mbit/s at 544 ms against 117. |
| Saving the limit for the next process | Deleted, because finding it again takes 50 ms and no longer 450. |
| Remembering the limit for an hour | Rejected: a disk that stalls on three members looks the same, and would cost an hour of handshakes. |
| A read moves to TLS once its reply stops between fragments | No gain: 174 against 210 ms for 30 KB, and 96 against 88 for 15 KB. Removed. |

**Reads remain slower until the limit is found.** In the simulator at 10 Mbit/s, the first read of 30 KB takes 210 ms against 57 over TLS, and one 10 s later 505, which the first's delay in the round-trip estimates probably causes.
Forty reads in a row take 79 on average. At 100 Mbit/s, reads of 60 KB take 60 ms against 18, and never move to TLS.

So **a workstation that only reads misses row I1**. These are medians of 120 simulated reads in ms, at a round trip of about 10 ms, with the pause between two reads in parentheses:

| Link, queue | Value | TLS, on open connections | Datagrams (none) | (1 s) | (10 s) |
|---|---|---|---|---|---|
| 100 Mbit/s, 62.5 KB | 30 KB | 13 | 16 | 16 | 16 |
| | 64 KB | 19 | **60** | **60** | **60** |
| 10 Mbit/s, 25 KB | 30 KB | 57 | 58 | 91 | **217** |
| | 60 KB | 115 to 133 | 132 | 170 | **369** |

Three members send the value at once and each loses its tail. The client then waits 20 ms and the value's time at 16 Mbit/s, and the repetition sends the whole value again.
Counting a reply that stops between fragments as a loss changed no median of these rows by more than 25 ms, because an idle client then pays a handshake for each read.
Not tried: a repetition that names the first missing fragment and follows the last one that arrived, and pacing by the server.

## Congestion

`congestion.toml` is close to its links' capacity even without its pause. The first version failed it. Single runs on a machine with a load average of 40 to 60;
the figure is when the last failed operation arrived, and the pause ends at 6 s.

| Variant | s |
|---|---|
| 10a8415 | 3.8, 5.5, 8.0, 8.1 |
| First version | 11.5, 13.4, 14.1 |
| Without the window of two under congestion | 18.0 (never recovered) |
| Refusing beyond that window | 11.2 |
| No repetition under congestion | 11.9 |
| A read waits for the same record's read that has taken 100 ms | 5.3 |
| **The last three together** | 4.9, 5.1, 5.3, 5.8, 5.9 |

Without any fault, the read p99 there was 557 to 979 ms with a timeout of two deviations, and 142 to 198 ms with four and no repetition while earlier replies
still arrive. 10a8415 had 245 to 373 ms in the same runs.

## What went wrong on the way

- A map of 13 KB that was merely late counted as a lost large message, and moved its client to TLS. Only a reply to a later message now proves a loss.
- A cookie of 10a8415 does not record its server's revision, so every accusation and every new map opened a connection. On the one-fifth bed, two forging
  sites caused 154,779 dials in 20 s, and 53 failures. An Exchange now always tries a datagram, which an older server answers with `forbidden`.
- Dead servers used up the tokens for checks, and starved the check of a correct one. The simulator found that in 11 of 1,500 seeds.

## Deleted

| Mechanism | Cost of deleting it |
|---|---|
| Redials on a timer, pings, the retransmission timer and budget, two round-trip estimators | An idle client that uses only TLS reconnects with its next request. |
| `rpc.ErrNotSent` | No outcome depended on it: a write whose Store was queued has always reported an unknown outcome. One malformed frame can now count more than once against its sender. |
| A route's cache of its ciphers | One key schedule for each message. A workstation asks one server about twice a minute, and a busy client uses TLS. |
| Handling frames on pooled coroutines | A server's connection takes 33 KiB instead of 23 after 16 values (`BenchmarkIdleConnections`, 4,000 clients, one run each). Workstations no longer hold connections. |
