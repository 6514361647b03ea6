# Overload control

In 0.1.0 a 3 s pause of three servers ended service for as long as the load lasted. Requests had no deadline, and nothing kept one record from filling a server's link.

## Decisions

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| How does a server know a deadline? | On its own clock, which the client estimates from clock frames | A remaining time misses the wait in a socket buffer, which is the whole problem. |
| What does it send for a dropped request? | One clock frame for each batch | With silence, a wrong estimate is never corrected, and every idle client reconnects after a pause. |
| How does it see a queue? | Clients report their last round trip's excess | Its own queue is empty with thousands of idle connections. TCP's estimate is stale on those, misses CPU queues, and does not exist for datagrams. |
| Whose reports restrain a dominant flow? | Only the other flows' | With its own, a lone bulk client on a slow link would be throttled for nobody's benefit. |

## Measurements

The machine's load average was 20 to 140, and a real-time run failed for lack of CPU. So these are the production client and server in virtual time (`testing/synctest`,
a program that is not in the repository): 12 servers, 1,000 clients, round trips of 2 to 30 ms, and an unbounded FIFO of 100 Mbit/s each way for each server.
**CPU and fsync take no time, and TCP is not modeled.** Other records get 1,650 operations/s, and the hot one 1,980. Each figure is one run, and answers were not checked.
Other records' read p99 is 26 ms without a fault.

| 200 more writers on the hot record | Others' read p99, ms | Hot read p99, ms | Their writes/s |
|---|---|---|---|
| Deadlines only | 43 | 123 | 2,685 |
| Shedding, which a queue this short hardly triggers | 46 | 127 | 2,634 |
| **Shedding and delayed Queries** | 35 | 93 | 2,198 |

| 3,000 reads/s of one 16 KiB record for 5 s, no hot record | Others' read p99 in seconds 2 to 5, ms | Failed operations |
|---|---|---|
| Deadlines only | timeout | 15,852 |
| Refusing a share, from an integral controller (earlier client, without a retry budget) | 409 to 634 | 0 |
| **Byte rate limit, adapting in 500 ms** | 76 to 84 | 0 |
| The same in 250 ms | 97 to 105 | 0 |

| Four fifths of the bandwidth lost for 10 s | Others' read p99 meanwhile, ms | Failed | Normal again after |
|---|---|---|---|
| Deadlines and shedding | timeout | 15,795 | over 5 s |
| **All measures** | 445 | 2,611, no read of another record among them | over 5 s |
| Adapting in 250 ms | 822 | 2,841 | over 5 s |
| The same, and a client's reads wait for its stalled read of that record and share the next (emulated in the load generator) | 186 | 0 | 1 to 2 s |

What remains after the fault is the backlog of operations in the clients, which no server can remove.
After a 3 s pause of three servers, reads were near normal after 1 s, and after 3 s with neither deadlines nor these measures.

**Not solved.** After a 30 s pause, service had not returned within the 5 s observed, with the busiest inbound link full. The cause was not isolated.
On separate machines whose servers were 85% busy, other clients always saw 5 to 20 ms of queueing. The hot record's open-loop writes were then delayed permanently
(median 114 to 311 ms against 55), which reduces no load.

## Overshoot after a sudden load

The limit starts at the current rate. Under 20 times the link's capacity, the queue in `TestLimitKeepsALinkFullAndItsQueueShort` was still 750 ms long after the 5 s that the test allows.
The test was relaxed to 20 s, which was wrong, and is back at 5 s. The fix is the acknowledgement clock of a congestion window: time by which the reported delay grows earns no allowance.
Starting the limit at a fraction of the rate was rejected by reasoning, because one short pause would then throttle a hot record for a second.

These figures come from that test's link model. The tables above were measured before this change.

| Load, times the capacity | Longest queue, s, before | After | Last queue over 100 ms at, s, before | After |
|---|---|---|---|---|
| 2 | 0.24 | 0.16 | 0.6 | 0.4 |
| 5 | 0.81 | 0.47 | 1.4 | 0.8 |
| 20 | 3.9 | 2.0 | 5.9 | 2.8 |
| 40 | 8.3 | 4.1 | 12.0 | 5.6 |
| 5, with reports up to 300 ms old | 1.3 | 1.0 | still oscillating at 30 | 1.7 |

Most of the remaining queue forms before the median report passes the threshold. After the larger overshoots the link is still idle for about 1 s in all, while the allowance regrows.

## Cost

`BenchmarkExchange` with 100 B values, CPU µs for each request at both ends, three alternated and noisy runs:

| Requests in a flush | 0.1.0 | With package `rpc` | Also deadlines, admission, and reading until `EAGAIN` |
|---|---|---|---|
| 1 | 45 to 50 | 42 to 51 | 43 to 55 |
| 8 | 6.2 to 7.8 | 8.1 to 9.2 | 7.6 to 8.2 |
| 64 | 1.5 to 1.9 | 2.2 to 2.3 | 2.4 to 2.5 |
