# Handshake storms with 40,000 workstations

Datagrams remove the connections, but each fallback to TLS can bring them back. Four runs on [the contract's machines](figures-0.2.0-scale.md), with servers of 126e18e and clients of 8710f9b:

| Run | Failed | Requests over TLS | Most descriptors in a load process |
|---|---|---|---|
| Two sites lie, 180 s. Thirteen load processes failed, several because they were not ready at the start. | 1,504,072 | 11.9% | 19,999 |
| The same for 90 s, with all processes ready | 0 | 0.003% | 358 |
| Power loss, and 60 s of load after the restart | 1,535,333 | 9.1% | 15,330 |
| Power loss, and 37 s after it, with the changes below | 563,847 | 3.5% | 18,864 |

In the third run a load machine still opened 1,400 connections a second, at 100% CPU, a minute after the restart. A server machine had idle cores.

## A violation that was none

The first run reported a stale read of key 1470, in a read-back that had lasted into the next run.
A value's ID is a hash of its header. A search over the headers found that ID for write 17 of process 13 of the *next* run, so the value was newer.
The checker takes any other run's value for an initial one. Runs on the same keys must not overlap.

## Changes

Both come from reading the code, and were measured only together.

- **Congestion opened a connection** to each server with two unanswered requests, which an idle client has after any outage. Those connections now share the limit of the checks: three, then one in 5 s.
  Removing the rule was rejected, because `scenarios/congestion.toml` needs it.
- **A probe that was 250 ms late meant that UDP is blocked**, even after a handshake that had taken seconds. It now has 1 s, and twice the handshake's time.

In the third run the median read of the whole run took 7.3 s. In the fourth, the median was 36 ms after 7 s, but about 8,000 operations a second kept failing.

A second reader found no safety fault in them, and three costs that remain. A client with 256 unanswered requests still opens connections without a limit.
Congestion can use up the checks that would detect blocked UDP. Where UDP is blocked, `WaitUntilConnected` now waits 1 to 3 s for its probes.

## Not solved

A load process holds 334 clients on less than two cores, so one client's handshakes starve the others, and starved clients see silence and start more.
Arrivals were dispatched up to 24 s late. Separate workstations lack that coupling, but a site's uplink may supply it.

We then counted connections and messages by cause on 50 cores: 240 servers at 10 sites, 16 ms from two load machines with 350 to 450 clients each.

- **Each client's first operation caused ten or more map exchanges over TLS**: 450 clients opened 8,500 connections in 12 s, and none in their next run.
  We first blamed the daily confirmation of the map, but confirming in advance changed nothing, and was reverted. The remaining explanation is that the clients had `init`'s map of epoch 0,
  and that the engine exchanges maps with *every* member that answers `WrongMap`. It would explain the first run above, and would recur at each membership change.
  Asking b+1 sites at a time would save 70%. Sending exchanges in datagrams would save all, and 670 handshakes a second for polls. Neither is built.
- **An outage quadruples a client's messages and CPU time.** On the 3-core machine, latency was not recorded, but the message rate was normal 7 to 11 s after the servers' start.
  The 2-core machine was saturated before the fault. There, each wrong verdict that UDP is blocked opened 30 to 80 connections.

| 350 clients, in 4 s | New messages, of which pings | Retransmissions | CPU, s |
|---|---|---|---|
| Before the outage | 17,301; 0 | 1 | 2.2 |
| At its end | 51,712; 9,621 | 13,607 | 7.9 |
| The same, with one ping a second for each client, and no retransmission while over b servers are silent | 44,956; 1,667 | 386 | 8.5 |

That last change was **rejected**: it saved no CPU time, released 22,387 retransmissions at the restart, and made `TestForgedRejectionsCauseFewHandshakes` time out.
So the CPU time is elsewhere, perhaps in the engine's retries or in redials.

Next: profile a client during an outage; move routes to TLS one at a time; and repeat the run with load machines of twice the size.
