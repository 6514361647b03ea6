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
  livelock on a path of 150 ms or 2 Mbit/s. Seeds with that clock draw neither.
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

Each row was disabled alone, with `go build -overlay`. Figures are from the first seed that fails. `TestTransport` is omitted from the names of the simulator's scripts.

| Timer, threshold or rule | Fails without it | With, and without |
|---|---|---|
| `tickInterval` | `TestBlockedPathFallsBackToTLSAndReturns` | |
| `busyDemand`, `busyInterval` | `TestBusyRouteUsesTLSUntilItIsIdle` | |
| `idleTime` | `TestBlockedPathFallsBackToTLSAndReturns`, `KeepsAConnectionOnlyForLargeValues` | |
| A large value counts as busy. | `KeepsAConnectionOnlyForLargeValues` | 10 dials, 30 |
| A connection closes once it has brought a cookie. | The same | 2 open, 39 |
| One background dial | `BoundsTheDialsOfAClientWithoutCookies` | 1 at once, 60 |
| n required dials | The same | 68 in an outage, 329 |
| `requiredDialInterval` | The same | A read after the outage takes 0.05 s, or fails. |
| `slowDialTime` | The same | 28 dials, 61 |
| `wantedUntil` | The same, and `ChecksACorrectMemberAmongStoppedOnes` | |
| `unlimitedDialCount` | `LetsAnAgentDialAllServersAtOnce` | 0 of 20 running servers unheard after 1 s, 15 |
| `checkDialInterval` | `TestRevokedClientRarelyDials` | |
| A budget of its own for rejected cookies | `ReplacesAllCookiesAfterAnOutage` | The write takes 0.3 s, or fails. |
| Tokens for an operation that has replies | `ChecksACorrectMemberAmongStoppedOnes` | At most 5 s, or it fails. |
| `recheckInterval` for rejected cookies | `RarelyDialsLiarsWhileItStalls` | 27 dials, 43 |
| `misbehaviorBackoff` | The same | 36 dials, 131 |
| `minBackoff`, `maxBackoff` | `TestBackoffLimitsDials` | |
| An eviction causes no backoff. | `ReconnectsAtOnceAfterAnEviction` | 0.05 s, 2.8 |
| A failed check fails the waiting requests. | `TestStoppedServerIsNamedAndNotTakenForAFirewall` | |
| A probe accompanies a dial. | `TestRejectedProbesEndWithoutRequests` | |
| `checkInterval` | `TestTroubleDoesNotMultiplyTheLoad` | 1.22 times in an outage, 2.00 |
| `minProbeTimeout` | `DoesNotCheckAClusterThatIsOnlySlow` | 0 dials, 3 |
| A probe waits twice as long as its handshake. | `TestProbeAfterASlowHandshakeWaitsLonger` | |
| b+1 bad paths move all routes to TLS. | `LeavesABlockedNetworkAndReturns` | Another group's read takes 0.04 s, or 1.6. |
| One answered probe tests all routes; `Maintain` probes | The same | 0 requests over TLS; 145; 4 |
| `Maintain` looks up a silent server. | `TestMaintenanceFollowsTheHostNameOfASilentServer` | |
| `renewalInterval` | `RenewsCookiesDailyAndNoMoreOften` | |
| `minCookieLifetime` | The same | A liar's lifetime of 0 divides by zero. |
| `maxUnpaidCost` | `TestFloodClosesTheConnectionAfterBoundedWork` | |
| `maxUnsentBytes` | `TestPausedServerFillsBoundedQueue` does not end. | |
| `maxWindowCount` | `TestBurstBeyondTheWindowMovesToTLS` | |
| `maxWindowBytes` | `MovesABurstOfLargeDatagramsToTLS` | 3 messages for each member, 17 |
| `congestionDelay`, `congestedWindowCount` | `ShrinksItsWindowBehindAFullLink` | A backlog of 0.3 s, 2.2 |
| `limitTime`, `smallMessageBytes` | `MovesLargeValuesOffAShortQueue` | A write of 20 KB takes 0.65 s, or 6.1. |
| That limit is saved. | The same | 0.20 s in the next process, 0.65 |
| `timePerByte` | `DoesNotRepeatWhatWaitsInItsOwnQueue` | 2 repetitions, 33 |
| Arriving replies postpone a repetition. | The same | 2 repetitions, 7 |
| A delay frame postpones a repetition. | `TestDelayFramePostponesRepetition` | |
| A repeated Store brings its Commit. | `TestCommitIsRepeatedAfterItsLostStore` | |
| A successful repetition earns two. | `CompletesWritesOnAllMembersDespiteLoss` | At 5% loss the slowest write takes 0.1 s, or 2.2. |
| A finished write repeats its Stores. | The same | 0 of 1,000 copies missing, 82 |
| `StallTime` | `MovesLargeValuesOffAShortQueue`, `FetchesANewMapOnce` | |
| `maxRepeatTimeout` | `ChecksAServerWithAStaleEstimate` | The write takes 1.4 s, or fails. |
| An expiring operation starts a check. | `DetectsABlockedNetworkDespiteShortDeadlines` | 0.02 s, 2.8 |
| `retryCapacity`, `retryCapacityPerOperation`, `retryRefillInterval`, `budgetPollInterval` | `TestRetriesAreBudgetedAndResumeAfterAnOutage` | |
| `retryRefillPause` | `TestTroubleDoesNotMultiplyTheLoad` | 1.22 times in an outage, 1.99 |
| A successful retry earns two. | `RetriesAWaitingOperationSoonAfterAnOutage` | 20 writes finish in 1 s, or 20. |
| An overdraft forgives the last one. | `TestConcurrentOverdraftsLeaveOnlyOneDebt` | |
| One exchange at a time | `FetchesANewMapOnce` | 1 exchange, 13 |
| Up to b refusals of the map are ignored. | The same | 0 exchanges with liars, 41 |
| They count from the first retry. | `FetchesAMapThatFewMembersHave` | |
| `minExchangeInterval` | `RarelyAsksForMapsThatDoNotExist` | 7 exchanges, 17 |
| `invalidExchangeInterval` | `TestInvalidMapsAreFetchedRarely` | |
| `accusationInterval` | `TestTroubleDoesNotMultiplyTheLoad` | 1.38 times with forgers, 1.65 |

No test fails without the following. The last column is from reading the code, unless it has a figure.

| Timer, threshold or rule | What it does |
|---|---|
| `maxRepeatCount` | With b silent liars, 1.05 times the healthy packets instead of 1.32 |
| An idle client's deposit for a waiting retry | Of the operations that wait when an outage ends, 0.6 to 0.9 fail instead of 1.9 to 4.8. Three seeds had hidden that, and it was deleted for a while. |
| No renewal while checks fail | 3.0 dials in an outage's first minute instead of 4.0 |
| `maxTransmissionCount`, `maxReplyDatagramCount`, `retirementTime`, the limit of 1 s on a server's Store time | They bound the memory, CPU time or waiting that a liar can cause. |
| `followUpTime` | Without it, a tick that falls just after a reply discards the follow-ups. |
| `lateReplyTime` | It matters only behind a queue of over 1 s. |
| The reports of queueing are muted after a delay frame. | It matters only under admission control. |
| `largeLossInterval`, and the limit at a stalled operation's first large loss | Each suffices without the other. |
| Faulty servers take turns in the dialer's queue. | 6,000 seeds had no stall without it. |
| `recheckInterval` for probes | No figure changed. It lets several silent members share the tokens for checks. |

`minClockCorrection`, `initialStoreTime`, `stableLifetime` and `minEstimateTime` failed no test either, and were deleted.
