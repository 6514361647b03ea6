# Overload control for the whole fleet

[Transport](../docs/transport.md#overload) has the rules.

## The problem

On 240 servers, release 0.7.0 served 100,000 operations/s. Offered 146,000, it failed 59% of the edits, and its clients doubled their packets and made 1.7 million dials.
Twenty seconds after the load had fallen to a third, servers were still saturated. Every budget was per client, so none bound thousands of idle workstations, and silence made them dial.

## Options

A prototype compared these on twelve servers that shared one core, with a capacity of 2,100 to 3,200 calls/s. Cells show the successes a second at 5,000 and at 12,500 offered. Most are single runs.

| Design | Successes/s | Edits among them | Normal after |
|---|---|---|---|
| Release 0.7.0 | 1,110; 450 | 1%; 0 | over 40 s |
| Only fewer dials | 2,910 | 2% | 12 s |
| Only a queue of 50 ms | 1,220 | 3% | over 20 s |
| Only authenticated refusals | 140 | 1% | over 20 s |
| A priority for each message | 4,030; 340 | 2%; 0 | 2 s |
| A priority for each call | 2,870; 2,430 | 6%; 1% | 3 s |
| A priority for each client and 2 s, with authenticated refusals | 0 to 1,390; 0 | | over 5 s |
| **The same with plain refusals, redundant requests and postponed repetitions** | 3,650; 2,700 | 10%; 7% | 2 s |

If a refusal costs the share r of an admitted call, the goodput at k times the capacity is (1−kr)/(1−r). The measured r was 6 to 19%, so a refusal must precede all cryptography.

## From the prototype to the product

**The wire.** The prototype changed the sealed header. The priority is now in the datagram's first byte, which is associated data, and the cutoff takes the empty cookie's position in a reply.
Bits of the message ID would have needed a marker, and so a shorter random part. Calls have a priority only under a map that requires release 0.8.0, so no older server sees one.

**Few clients are never shed.** An import or a gateway that saturates the servers bounds its own calls, and refusals would only fail it. A queue that drains, as after a pause, starts no shedding either.

**Only a sustained overload fails a call.** The first version shed calls from a delay of 30 ms on, and failed them at once. A host that stalled its virtual cores then failed calls far below the capacity, and so did 400 callers in a closed loop on busy cores.
Now a server sheds only redundant requests below 200 ms, and its refusals ask for a retry until it has shed calls for 2 s. The price is paid in a surge's first 3 s: a call then sends up to twice its packets, and learns of its refusal only after 2 to 5 s.
On links it also lowered the goodput at twice the load from about 80% to 35%, because the retries fill a long queue before the cutoff acts.

The simulator now has a service time and a finite socket. Without priorities, no call that arrives in the third second of twice the load succeeds within 2 s. The following steps were tuned there, with 5,000 workstations, in single seeded runs.

| Step | Before | After |
|---|---|---|
| Links at 1.5 times their capacity, with queues of 300 ms: the server sheds by its clients' reports, which may compare with the saved round trip, and clients do not dial beside answering servers | Collapse, with 10 dials for each call afterwards | 10 to 25% of the capacity; normal after 2 s |
| Probes can be shed; a repetition is dropped while its first reply is queued; no wait for a standing queue | 10 to 25% | 75 to 100% |
| A queue of 30 ms shows only as loss: the share of repeated requests as a signal, and retries 250 ms apart | Over 40 packets for each call, and reads of 8 s | 50 to 70%, oscillating; normal after 1 s |
| Repetitions wait three times as long as the first b+1 answers took (links of 500 calls/s, queue of 2 s, twice the load) | 200 to 500 calls/s | 220 in the second second, then 400 to 600 |
| The integral term rests while the queue drains | 1.5% failed at 90% of the capacity | None |
| A third of the sites silent: no retry asks only the members that have answered | 25 packets for each call, against 14 | 19.5 |
| The same: one probe in 10 s instead of 5 s, and none at the deadline | 19.5, and 10 dials in 1,000 calls | 1.23 times the healthy packets over 25 s, and no dial |

**What failed.**

- The probes were the largest load on an overloaded link. Every call stalled, because its refusals waited in the queue too, and each of its ten probes was answered with 1,232 bytes.
- Seeding a client's base round trip from its saved average shortened its windows for follow-ups, and raised a hot record's read p99 by half. Only the first report uses the seed.
- One schedule of `TestTransportShrinksItsWindowBehindAFullLink` showed an older fault of the datagram window: its limit ends as soon as a first request has met the client's own queue, and nine writes followed at once, for a backlog of 0.88 s.
  A hysteresis of half the delay fixed that, but failed writes behind a varying queue in 3 of 16 seeds. It is not built.
- The handshake limit of the prototype seemed needless once clients no longer dialed. But a stall of 2 s silences every server, so every waiting client checks for a firewall, and in the simulator their handshakes kept the sockets full for good.
- Postponing retries while members are silent also postponed those of a large reply that lacked fragments, and a write behind a short queue took 7 s instead of 3.
- Waiting 500 ms for a call without any reply gained nothing, because some member always answered earlier.
- A delay need not be a queue. A floor at the rate that the server has recently served in time keeps a longer route from shedding calls. The price is that a link which becomes slower is not controlled for minutes.
  A baseline that follows the delay would let a real queue creep up instead.

**Silent sites or a firewall.** Only a dial tells them apart, so a client cannot both spare silent sites and find a partial firewall at once. It now dials at once only if at most b servers answer, the server's small datagrams arrive, or the process is new.
The first version lacked those exceptions, and broke the fallback for UDP that is blocked between sites or above a size. With a third of 60 sites silent, 0.16% of the groups have at most b running members, which would cost a few dials in 1,000 calls.
In an outage of over 30 s, each workstation with stalled calls dials a few servers at doubling intervals, which exceeds one dial in 1,000 calls at first.
Servers could instead pass on that other clients have failed to dial a member. That is not built.

## Deleted

The servers' backlog meter, its two wire fields, the client's congestion window for overloaded servers, its newest-first queue, and two rules for dials after an outage.
The retry budget stays, because it bounds one busy client in an outage. The datagram window and the isolation of dominant records stay too: they handle a client's own link and a hot record, which priorities do not.

## Measurements

`TestFleetKeepsItsGoodputInASurge` and the tests beside it repeat the simulated surges. The scenarios `fleet-overload`, `fleet-overload-links` and `fleet-silent-sites` do so with real processes.

These are single runs of `fleet-overload` on four cores of a machine with a load average of 65 to 110. The servers had 45% of one core, for a peak of about 800 calls/s. Both histories were linearizable.

| Run | 90% of the peak | Twice: successes/s; read p99 | Five times | 3 s afterwards |
|---|---|---|---|---|
| 2,000 workstations, before the rule for sustained overload | All succeed | 1,016; 282 ms | 1,271; 285 ms | Normal, also after a power loss |
| 25,000 workstations, with that rule | All succeed | 628; 1,344 ms | 87; 17 s | Normal after twice the peak, and **not after five times** |

In the second run the load processes saturated their three cores, and dispatched calls up to 18 s late. It therefore shows neither that the design holds at that size nor that it fails. The first had no such lag.
The retries of a surge's first seconds may have caused the saturation. The run must be repeated with more cores for the load.

A separate load program offered 5,000 calls/s from 3,000 workstations, with small socket buffers. It collapsed in two runs on four cores, again with a saturated load process, dispatch up to 12 s late, and about 20,000 handshakes.
The handshake limit did not apply, because the clients shared the agent's address. Scaled to 1,700 calls/s against 38% of a core, it served 1,000 a second without a dial, and was normal 1 s after the surge.
Those runs showed that a socket can overflow before its wait reaches 200 ms, so a half-full socket now counts as such a wait.

In the simulator, after the first 4 s of a surge, 132% of the capacity succeeds at twice the load and 110% at five times, because the redundant requests are shed. The read p99 is 105 and 121 ms, and refusals take 250 ms.

[Three later runs on 32 idle cores](main-job-0.8-first-runs.md#overload) show that **the design fails with 25,000 workstations**, also with unsaturated load processes.
Of an uncalibrated peak of 2,500 calls/s, 47 to 55% succeeded at twice the load, and 1 to 3% at five times. The cause is not traced (overload-collapse).
With 3,000 workstations, latency was normal 1 s after the surge in all three runs.

### An independent test

These are single runs with real processes, on six cores of a machine with a load average of 75 to 130. Every history was linearizable. The first five rows had ten servers, 200 clients and 300 calls/s.

| Fault | Result |
|---|---|
| Two servers, patched for the run, refuse every request. A fifth of the clients use only TLS. | No call failed. |
| All servers, also patched, refuse requests at random and execute them anyway. | 512 reads and 129 writes were unavailable, and none of those writes had an effect. |
| Six pauses of all or four servers, of 0.1 to 3 s | No call failed. The clients dialed 748 times. |
| Six pauses of every process, of 0.1 to 3 s | No call failed, and no client dialed. |
| UDP to all servers is blocked. | No call failed. The write p99 was 2.6 s. |
| UDP to three servers is blocked (40 clients, 60 calls/s). | **304 writes failed, over 38 s** (partial-firewall). Release 0.7.0 failed none. |
| 1,500 clients offer 3,000 calls/s for 20 s to twelve servers on one core. | After the onset, 1,459 succeeded a second, with a read p99 of 195 ms, and refusals took 344 ms. In the first 4 s those p99s were **6.9 s and 4.6 s** (surge-onset). All was normal 3 s afterwards. |
| The same with 7,400 calls/s | **276 succeeded a second**, with p99s of 10 s (overload-collapse). The load's dispatch lag had a p99 of 1.5 s. All was normal 3 s afterwards. `status` always succeeded within 2 s, and the agent named no suspect. |

[The second reader's verdicts](changed-fault-tests.md) have further figures for link-overload and upgrade-overload.

## What remains

- A server cannot tell an agent's handshake from a workstation's, so it exempts the addresses that it has seen. A restarted server knows none.
- A fleet without cookies still fails calls until its handshakes are done (KB35). A longer backoff for its dials in an outage would only delay its recovery.
- Stores on connections do not feed the signal for disk writes.
- Only edits and repeated calls report a link's delay, so a fleet that only reads rarely is controlled only by loss.
