# Bottlenecks at scale

What the runs on separate machines revealed, in the order found. [The figures of 0.1.0](figures-0.1.0-scale.md) describe the hardware and have the final results.
Each configuration ran once, because a run takes minutes on 700 cores.

The rehearsals used 36 servers on nine 4-core machines and six 8-core load machines, with the full run's records, requests and connections per server.
Each client then has only 36 servers to connect to, so clients that start together press 6.7 times harder on each server than in the full run.

## 1. Clients connected at a fixed rate

A client opened one background connection every 50 ms, whatever happened to the earlier ones. 18,000 clients therefore offered 360,000 handshakes a second
to machines that can complete about 13,000. Each server completed 354 a second and failed 514, the failed ones were redialed, and after 45 s a third of the
connections were still missing (ff10ef6).

| Option | Verdict |
|---|---|
| A longer fixed interval | Any constant is too slow for one workstation or too fast for 40,000. |
| Connect only on demand | Every first use of a server waits for a handshake, and the storm moves to the start of the working day. |
| One attempt in progress per client | Chosen. The offered rate follows the servers' speed. |

With 240 servers, 18,000 clients then made their 4.3 million connections in about 35 s, and the server that was sampled counted no failed handshake.

## 2. A backlog older than the clients' timeout

The wrong guess was that the first change would be enough. With 40,000 clients on 36 servers (682d508), one server completed 7,004 handshakes in 20 s and then **two in the next 30 s**,
at full CPU, while failing 600 a second. Its accept backlog held 4,096 connections, more than 5 s of work, so every client had timed out before its turn.
The server computed a key exchange and a signature for each all the same, and the clients' retries kept the backlog full. The state outlasted its cause: 124,943 of about 150,000 operations failed.

| Option | Verdict |
|---|---|
| Refuse as soon as the 512 handshake slots are taken | Refuses harmless bursts too, and the quick retries cost the clients a key each. Not run. |
| Skip only connections that the client has closed | The queue settles at the timeout, so the handshakes that do start are the ones about to expire. Not run. |
| Refuse a connection whose input is more than 2 s old | Chosen. `TCP_INFO` gives the age for one system call. |

In the same storm (d85be10, which also lets one background attempt delay the next for 10 s instead of 3 s), the same server completed 230 to 390 handshakes a second for the 70 s observed,
and refused up to 1,500 a second.

## 3. Redials kept a congested link congested

The first 10-minute run (f293024) failed, and was stopped after four minutes without a check of its history. It had 32 load machines with 562 workstations each.
A machine's traffic passes through one tunnel thread, which was 80% busy. On one machine the host took away 2.9 of 8 cores for a few seconds, and requests timed out.
From then on that machine dialed 17,500 times and retransmitted 70,000 segments a second, and its clients never recovered, although the host's CPU was back.
A handshake needs about three times the packets of a request, and every client was redialing nearly all of its 240 servers. A hospital's uplink can do the same.

| Option | Verdict |
|---|---|
| A longer backoff | Slows the recovery from every ordinary restart, and 240 peers multiply any rate. |
| Limit all of a client's dials | Unreachable servers would hold the slots that healthy ones need. |
| Queue the redials after a timeout | A queued request expires after 5 s and loses its turn, so a server that has returned can starve behind dead ones. |
| At most 16 redials after a timeout; others fail at once | Chosen. It bounds that machine to about 1,800 unanswered dials a second (computed). |

The test bed was changed as well, to 88 smaller load machines, because a link that is 80% busy measures the tunnel and not the store.
The later runs therefore do not show what the limit gains by itself.

## 4. More clients than descriptors: packets, not CPU

With 40,000 clients and 20,000 descriptors, half of a group is disconnected at any time. No choice of servers avoids that: a client that holds 47% of the servers
finds five members of a random group connected in 44% of its reads (computed). Two changes lowered the price. [Detached sessions](connections.md) removed the handshake.
And an idle client now reconnects only until it has asked x+b members, the fewest that decide in one round whichever b are faulty: 2.8 reconnects per read instead of 4.7 (computed; not measured by itself).
Asking only x would save more, but a single liar among them would cost a second round, with reconnects of its own.

That carried 22,000 operations/s, but not the full load on this test bed (19347fd). The servers reattached 114,000 sessions a second, and the busiest used 0.9 cores. But opening and closing a connection
takes more packets than the request in it, and the mean server machine sent 61,000 segments a second instead of 39,000, the tunnel's own included. The machines with the hottest records,
already at 65,000, passed the limit of their tunnel thread.

## 5. A congested hot record has long replies (open)

The overload above did not stay mild. A Read reply lists every pending version, at 48 bytes each, and a record has about write rate × write latency of them.
The hottest record had some 1,800 reads/s and 180 writes/s. Once its writes took seconds, its servers' stored bytes grew by about 600 versions, which makes replies of about 30 KB.
They kept the links saturated: a minute after the load had ended, such a server answered 250 requests a second while its machine sent 140,000 segments, and the record was still unreadable.
It was readable again, with a version from the run, after the clients were stopped and the servers restarted. No answer was wrong.

A second attempt showed the same state from another cause: a run that was started by mistake while 33 servers were still catching up, among them three of that record's group. It was stopped within half a minute, without a check of its history.

Not fixed. A shorter list changes the read rule, because a truncated list must not exclude the versions that it omits, and needs the simulator first.
The other candidate is a lower threshold at which writers must first complete a read, now 1,024 pending versions; bursts of 200 writers set its floor.

## 6. Catch-up lists a partition once for each server (see [catch-up cost](catch-up-cost.md))

After that second attempt every process was killed, with many writes missing on many servers. All 240 servers were active again only after 135 s.
Both agents ran at 1.7 cores throughout, and one of them copied just 25,000 records. The time goes into comparing: one differing record makes the agent list the partition's 490 records
from all nine members, and it does so separately for each of the nine. Tests with 20,000 records had never shown it.
Sharing one listing among the targets whose wait has ended would save up to a factor of nine. Summaries of smaller ranges, or more partitions, would save the rest.
After a power loss of a healthy cluster, 95% of the servers were active in 10 s.

## 7. Every workstation reconnects after a power loss (open)

With 18,000 workstations under load (41e4fc3), the servers were back within seconds of a power loss, but 42% of operations still failed 90 s later.
The same 4.3 million handshakes take 35 s when the clients connect in the background, one at a time. Here each client redialed about 25 times a second, for its waiting operations and by its timers.
That saturated the load machines, their handshakes stalled for more than a second, and the servers closed them: one server completed 5,800 and failed 47,000 in 50 s.
The rate of completions rose steadily, so this is a slow recovery and not the deadlock of section 2. Real workstations each have their own CPU, which would remove the stalls but not the refusals.

The wrong guess was that section 3's limit would cover it. It applies only after a timeout, and these attempts ended with a reset or a close.
The next thing to measure is that limit after any failed handshake, together with session tickets that survive a restart. No machine time was left for it.

## What was not a bottleneck

The map, at 54 KB for 1,000 servers. The collector, which checked 22 million operations in 21 s. Server CPU: the busiest server never used a whole core.
The agents did not limit any operation outside catch-up, but their cost grows faster than the load: 0.1 cores each at 33,000 operations/s on 240 servers, and 1.1 at 137,000 on 1,000. That was not profiled.
