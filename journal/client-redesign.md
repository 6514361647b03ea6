# A client that does less in trouble

## Problem

At 10a8415, a new map made 89% of the operations fail on a fifth of the contract's machines, with 1.4 million dials in 40 s. A power loss and a cold start did
the same. Fourteen paths opened a connection, five loops sent a request again under two budgets, and the transport read the global clock, so it had never been simulated.
[Connections](../docs/connections.md) describes the result. [client-load-simulation.md](client-load-simulation.md) has its load under simulated time, and [client-thresholds.md](client-thresholds.md) what fails without each timer and threshold.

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

`scenarios/finite-queue.toml`, one run of 10 s each on a busy machine. At 10a8415 every Put failed. Write latency in ms:

| Value | Link, queue | p50 | The first write | p50 over TLS only |
|---|---|---|---|---|
| 8 KB | 100 Mbit/s, 5 ms | 28 | 106 | 28 |
| 30 KB | | 43 | 331 | 43 |
| 60 KB | | 60 | 401 | 60 |
| 8 KB | 10 Mbit/s, 20 ms | 78 | 282 | 78 |
| 30 KB | | 236 | 615 | 238 |
| 60 KB | | 468 | 853 | 469 |

Reads took the same time on both transports. The write that discovers the queue, once a minute, is 1.8 to 7.7 times as slow as one on an open connection.
Remembering the limit for an hour was rejected: a disk that stalls on three members looks the same, and would cost an hour of handshakes.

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
