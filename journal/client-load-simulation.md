# The production transport in the simulator

## Problem

Most of the client's timers are below the engine, and the simulator replaced that layer with a link that has no state. So no seed
could show a stall that a dial budget causes, and nothing checked that a workstation does less in trouble.

## Design

The clients' engines run over the production `client.Client`, which exchanges sealed datagrams with the production `DatagramServer`.

| Choice | Alternative | Reason |
|---|---|---|
| Rules that select a kind of request act behind the server's transport, and partitions act on packets. | Schedules that see request kinds only on the message-level link | Every adversarial schedule runs with both, and none is written twice. |
| A simulated connection: ordered segments, retransmission, three round trips, a cookie | Real TLS | `crypto/tls` blocks, and a seed has about 28 handshakes to compute. |
| Half of the seeds keep the message-level link. | Only the production transport | That link executes any request arbitrarily late, which the transport's deadlines prevent. A seed also costs less: about 30 against 45 ms on a loaded machine. |
| The server's replay cache has one entry. | Message IDs from the simulator | IDs stay cryptographically random in the product. One entry makes their values irrelevant, and forgetting is the harder case. |
| A burst's partial writes always use the message-level link. | The seed's transport | They have 20 ms, which a handshake alone takes. |

The simulated connection leaves out the limit on floods, the clock frames and admission control. The tests of `internal/transport/client` cover those.

## What it found

| Fault | Evidence | Fix |
|---|---|---|
| Failed checks of stopped members took every dial token. A correct member that had lost its cookie key or its UDP path was not dialed for minutes. | 11 of 1,500 seeds stalled, most of them so. | A stalled operation that has a reply from some member earns a token every 2 s. |
| After a long delay, a server's round-trip estimate exceeded the request timeout. No request was then overdue, so the server was never checked, and only a reply could lower the estimate. | 2 of 12,000 seeds stalled. | `maxRepeatTimeout` |
| b servers that answer every request with a retry frame | 1.6 times the healthy packets | Only the first transmission obeys one: 1.39 times. |
| b forgers in every group | 1.50 times in the first minute, from audits and accusations | A round of accusations every 30 s instead of 10: 1.42 times. |
| An outage's first minute had exactly 4 dials, so any renewal exceeded the limit. | 4.0 | `checkDialInterval` of 60 s instead of 40: 3.0. |
| Late refusals of the previous map caused a second, empty exchange. | 3 of 4 seeds | A refusal counts only if it names another map than the current one. |

Two failures were the simulator's own:

- Its frozen wall clock also hides durations, which a real monotonic clock does not. Conditional writes then back off for at most 38 ms, and
  livelock on a path of 150 ms or 2 Mbit/s. On such paths only its wall clock reading now stands still.
- A stalled client leaves many concurrent reads, whose subsets exhausted Porcupine's steps on a linearizable history. The first search now also
  fixes the order of one version's reads. It only restricts the search, and the full one still follows if it fails.

One limit is inherent. If UDP is blocked to every member and the first b+1 checks meet stopped servers, nothing distinguishes that from an outage.
The next check then follows a minute later. So a firewall in front of all servers ends with the fault phase, and one in front of up to n/2 remains.

## One workstation's load

`go test ./internal/harness/simulation -run TestTrouble -v -load-seeds 8`; CI uses 3 seeds, for about 30 CPU-seconds.

The cluster has 240 servers at 60 sites, b=2, n=10, and round trips of 2 to 30 ms. The workstation has cookies, and starts 48 operations
at random times of each minute, one in 11 a write of 2 KB. It polls and renews cookies once a minute. After five healthy minutes, in which it
sends 620 packets and dials 0.4 times a minute, the trouble begins. Packets include the segments and acknowledgements of connections.

The liars are 48 servers, and the workstation uses only records whose group has exactly two of them. That is harder than two lying sites.
"Later" is the minute after a trouble's end, or the next three if it lasts. The figures are averages over the seeds.

| Trouble | Packets in the first minute, relative to healthy | Dials | Packets later | Dials a minute |
|---|---|---|---|---|
| Silent outage of 60 s | 1.24 | 3.0 | 1.16 | 1.1 |
| Outage with refused connections | 1.19 | 3.0 | 1.15 | 0.9 |
| 60 s of `Recovering` | 1.14 | 0.4 | 1.17 | 0.5 |
| 60 s of `Overloaded` | 1.13 | 0.8 | 1.11 | 0.8 |
| 300 ms of queueing | 1.26 | 0.5 | 1.01 | 0.5 |
| New map | 1.01 | 0.5 | 0.99 | 0.6 |
| Its own revocation | 1.18 | 3.1 | 1.05 | 1.0 |
| `forge`, `forge-to-clients`, `inflate`, `false-commit` | 1.39 to 1.42 | at most 0.8 | at most 1.21 | at most 0.5 |
| `false-follow-ups` | 1.35 | 0.8 | 1.18 | 0.8 |
| `equivocate` | 1.20 | 0.4 | 1.16 | 0.6 |
| The other 22 behaviors | at most 1.06 | at most 0.9 | at most 1.10 | at most 0.7 |
| Retry frames with a moving clock | 1.38 | 0.1 | 1.38 | 0.6 |
| Retry frames with invalid cookies | 1.16 | 0.9 | 1.08 | 1.0 |
| Rejections, also with no cookie or an expired one | at most 1.06 | 1.0 | 1.04 | at most 1.0 |
| False oversize and delay frames, `WrongMap` and `Overloaded`; ignored datagrams, stalled handshakes, evictions | at most 1.05 | at most 0.9 | at most 1.03 | at most 0.7 |

No operation fails with liars, queueing or a new map. Of the operations that wait when an outage ends, about one on average still fails.

Two cases outside that list dial more: a workstation without cookies in a silent outage (68 dials a minute), and b servers that reject
cookies while all others are down (27 a minute). At 3.5 times the rate of a 2 Mbit/s link, writes reach about half of what it could carry.

## Each timer and threshold

[client-thresholds.md](client-thresholds.md) lists them, with the test or measurement that fails without each.
