# Overload and adaptive liars, on the client's side

The figures here are from the engine's tests: nine mock servers at 2 to 30 ms, under simulated time.

## Calls that cannot meet their deadline

Behind a caller's overloaded FIFO queue every call arrives with almost no time left. In 0.1.0, 15,000 successes a second fell to about 100.
The client must refuse such calls, which drains that queue, but never those of a caller whose deadline is merely short.

Successes in 2 s at five times the peak, with 1 ms of server time for each request:

| Rule for the time that a call needs | 16 workers (peak 1,882) | 256 workers (peak 2,322) |
|---|---|---|
| A high quantile of the successful calls | 106 | 0 |
| Also raised by each call that expires | over 80% | 1,390 |
| That, limited to 1.5 times the expired call's duration, and kept on while it refuses | over 80% | 1,770 |
| **That, aiming at 1.5 times each success's duration** | over 80% | over 80% |

The first rule sees only the calls that were faster than their deadline, so it sinks. The second overshoots to 1.4 s when 256 calls expire together, and refuses everything
for a second. The third settles exactly on the latency, which in a saturated client is nearly the same for all calls, so that most of them expire at once.

The filter is off until a call expires, and never refuses one that has half of the longest timeout seen. We did not build a threshold from the hedge delay:
its floor of 2 ms would refuse feasible calls on a fast network.

## Retries

Each job deposits one request in a budget that hedges and retries draw from. With 500 reads against servers that refuse everything for 5 s, the client sends under
1.2 times its first requests. A plain budget would leave those reads waiting after the outage, since closed-loop callers deposit nothing while they wait.
So a job that succeeds after a refusal returns twice what it spent.

A stalled read moves to a later job for the same record, whose result is valid for it too. An outage then leaves one backlogged read for each record and client.

## Liars that aim at latency

0.1.0 avoided a server once a third of its replies dissented. One that dropped a tenth was never avoided, and raised a busy client's p99 from 21 to 100 ms.

| Option | Verdict |
|---|---|
| A lower threshold | Under CPU overload every correct server crosses any fixed threshold. |
| The share of requests that time out | Built in the transport and removed: it shows a drop only after 1 s. |
| **Do not rely on the b members that delayed most reads lately** | Needs no threshold, and costs at most what b stopped servers cost. A busy client still asks them, as spares. |

With the two nearest servers dropping or delaying a tenth of their replies, withholding values or flooding pages, the p99 of 40 KiB reads is at most 23 ms, the same as with both stopped.
Members are ranked by round trip plus twice its deviation, so occasional delays also lower a server's rank.

"Busy" used to mean a reply within the last 100 ms. A workstation with two operations a second met that for one read in six, and a narrow read of a hot record takes two rounds. It now means 16 operations in 100 ms.
