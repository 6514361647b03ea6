# Lost datagrams caused handshakes, which caused more loss

## Problem

[A rehearsal](distributed-harness.md#a-power-loss-within-a-run) of `national-tenth` ran 12,500 workstations against 12 servers, whose machines were 95% busy. For 140 s the read p99 was 50 to 190 ms.
Then the servers' sockets overflowed, and the cluster never recovered: 8% of all operations failed, the clients dialed 1.6 million times, and 44% of the requests used TLS.
Between the episodes the read p99 stayed near 520 ms for a minute at a time. The history was linearizable.

Two rules of the client took random loss for a bad path. Each then made the congested servers compute handshakes for a minute.

1. A check sent one probe before its handshake, and one after it. At a loss rate p, it dialed with probability p, and left UDP with p².
2. One stalled message above 5 KiB sent all such messages over TLS for a minute. With values of 2 KB on average, that is one operation in twelve.

## Options

`scenarios/loss-burst.toml` drops 30% of the datagrams in each direction for 10 s, under 400 workstations. It has no feedback, so it shows only the clients' response. One run each, on three shared cores:

| | Dials for checks | Routes that left UDP | Dials for those routes | Dials for large messages | Normal after |
|---|---|---|---|---|---|
| Before | 792 | 368 | 116 | 538 | Not within 16 s |
| Repeat both probes every 250 ms, and end the limit after 1 s if small messages are lost too | 82 | 6 | 0 | 307 | 0 s |
| **The same, but repeat the first probe only after a proven loss** | 83 | 4 | 0 | 429 | 6 s |

The repetitions account for the first three columns, and the shorter limit for the fourth. The second row sent a paused server three times the probes, which `TestPausedServerGetsOneProbeWithoutPacketLoss` forbids.
**The last run misses the scenario's 5 s.** A few clients had proven too few small losses, and kept the limit: they dialed 75 times after the burst, against 243 before.

| Not built | Reason |
|---|---|
| A server refuses handshakes while its socket overflows. | Agents need their connections most just after a restart, when the socket overflows too. |
| No limit at all while small messages are lost | A link that has both random loss and a short queue would then deliver no large value in time. The remaining 307 dials are the price. |
| A limit that starts short and doubles | A workstation with a short queue would pay for each discovery several times, although no small message is lost. |

### Idle clients (loss-burst)

On ten quiet cores that build was normal after 0 to 3 s in six runs, so the miss also had to do with the shared cores. The cause was real, though: in the simulator, 5 of 40 idle clients kept the limit for a minute.

| Option | Idle clients of 40 that dial 10 s after the loss |
|---|---|
| Before | 5 |
| Count a request that expires after a later one was answered as a proven loss | 3 |
| **The first limit lasts 4 s, and one that recurs within ten minutes a minute** | 0. A workstation with a short queue pays for one more discovery. |

The scenario has not run since that change. `TestRandomLossLeavesAnIdleClientOnDatagrams` has the 40 clients.

## On separate machines

[The second rehearsal](distributed-harness.md#results) had the second row's fix and larger server machines, so it does not show what either gains by itself.
In 330 s its clients dialed 117,000 times and sent 1.1% of the requests over TLS, and the cluster recovered from the power loss.

## The end of an outage

In an outage a client's checks send their probes, and then wait for a dial, which needs a sign that some server runs. The first reply after a power loss was that sign.
So each client dialed b+1 servers at the moment when they had to catch up, although only the outage had lost the probes. [The third rehearsal](distributed-harness.md#the-third-rehearsal) showed it, and the simulator repeats it.

Now the first datagram after 5 s of silence cancels those checks. A shorter silence would let a liar cancel every check of a client whose firewall passes only the liar's datagrams.
`TestEndOfAnOutageCostsNoHandshake` counted three or four dials before, and none now.

**That was not enough.** In the fourth rehearsal the servers still got 23,000 handshakes, against 33,000 before. They start over several seconds. The first reply cancelled the checks, the new probes reached
servers that did not listen yet, and a second later those did. The two servers that started in that second got over 4,000 each.
So for 8 s after an outage in which a dial has failed, an unanswered probe now leads only to another. That delays the discovery of a firewall by 8 s, at most once a minute.
`TestServersThatStartInTurnGetNoHandshake` counts four dials without this rule.
With it, the 50,000 workstations of [`national-tenth`](distributed-harness.md#the-full-runs) made 13,700 handshakes in the 15 s after the power returned. That is 0.27 each, against 2.6 at first and 1.8 after the first fix.
