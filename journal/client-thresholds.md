# Each timer and threshold of the client

## Problem

Every timer is a way for 40,000 clients to act together, and a cost to the reader. One that nothing needs should be deleted.
This file lists those of `internal/transport/client`, `tlsconn`, `rpc`, `coordinator` and `engine`, and the retry intervals of `register`.
The backoff and queue of [conditional writes](conditional-writes.md) are above the engine, and are not covered.

## Method

Each row was disabled alone with `go test -overlay`: set to 0 or to infinity, whichever removes the mechanism. Where no test failed, we wrote one for the
effect that a user would lose, and confirmed that it fails without the row. A figure after "at most" is a test's limit. Other figures are from the first seed that fails.
A row shows that a mechanism is needed, not that its value is the best one. Most of these tests use simulated time.

## Routes, dials and datagrams

| Timer, threshold or rule | Fails without it | With, and without |
|---|---|---|
| `tickInterval` | `TestBlockedPathFallsBackToTLSAndReturns` | |
| `busyDemand`, `busyInterval` | `TestBusyRouteUsesTLSUntilItIsIdle` | |
| `idleTime` | `TestBlockedPathFallsBackToTLSAndReturns`, `TestTransportKeepsAConnectionOnlyForLargeValues` | |
| A large value counts as busy. | `TestTransportKeepsAConnectionOnlyForLargeValues` | 10 dials, 30 |
| A connection closes once it has brought a cookie. | The same | 2 open, 39 |
| One background dial | `TestTransportBoundsTheDialsOfAClientWithoutCookies` | 1 at once, 60 |
| n required dials | The same | 68 in an outage, 329 |
| `requiredDialInterval` | The same | A read after the outage takes 0.05 s, or fails. |
| The limit of 2.5 s on `slowDialTime` | The same | 28 dials, 61 |
| `slowDialMargin` | `TestTransportDialsRarelyOnceHandshakesQueue` | 20 dials in 10 s, 50 |
| Background dials wait behind required ones. | The same | 20, 25 to 28 |
| That margin counts from the fastest handshake. | `TestTransportKeepsDialingOverALinkThatIsAlwaysSlow` | At a round trip of 400 ms, 0 of 30 operations fail, or 14. |
| `wantedUntil` | `TestTransportBoundsTheDialsOfAClientWithoutCookies` and `TestTransportChecksACorrectMemberAmongStoppedOnes` | |
| `unlimitedDialCount` | `TestTransportLetsAnAgentDialAllServersAtOnce` | 0 of 20 running servers unheard after 1 s, 15 |
| `checkDialInterval` | `TestRevokedClientRarelyDials` | |
| A budget of its own for rejected cookies | `TestTransportReplacesAllCookiesAfterAnOutage` | The write takes 0.3 s, or fails. |
| Tokens for an operation that has replies | `TestTransportChecksACorrectMemberAmongStoppedOnes` | At most 5 s, or it fails. |
| `replacementInterval` for rejected cookies | `TestTransportRarelyDialsLiarsWhileItStalls` | 27 dials, 43 |
| `misbehaviorBackoff` | The same | 36 dials, 131 |
| `minBackoff`, `maxBackoff` | `TestBackoffLimitsDials` | |
| An eviction causes no backoff. | `TestTransportReconnectsAtOnceAfterAnEviction` | 0.05 s, 2.8 |
| A failed check fails the waiting requests. | `TestStoppedServerIsNamedAndNotTakenForAFirewall` | |
| A probe accompanies a dial. | `TestRejectedProbesEndWithoutRequests` | |
| `checkInterval` | `TestTroubleDoesNotMultiplyTheLoad` | 1.22 times in an outage, 2.00 |
| That limit does not apply while members answer. | `TestTransportChecksEverySilentMemberWhileOthersAnswer` | A stalled write ends within 6 s, or not in 60. |
| `minProbeTimeout` | `TestTransportDoesNotCheckAClusterThatIsOnlySlow` | 0 dials, 3 |
| A probe waits twice as long as its handshake. | `TestProbeAfterASlowHandshakeWaitsLonger` | |
| b+1 bad paths move all routes to TLS. | `TestTransportLeavesABlockedNetworkAndReturns` | Another group's read takes 0.04 s, or 1.6. |
| An operation asks every member that has not lost a connection. | `TestTransportDialsAWholeGroupAtOnceOnABlockedNetwork` | A write after a read dials no member, or 2. |
| One answered probe tests all routes; `Maintain` probes | `TestTransportLeavesABlockedNetworkAndReturns` | 0 requests over TLS; 145; 4 |
| `Maintain` looks up a silent server. | `TestMaintenanceFollowsTheHostNameOfASilentServer` | |
| `renewalInterval` | `TestTransportRenewsCookiesDailyAndNoMoreOften` | |
| `minCookieLifetime` | The same | A liar's lifetime of 0 divides by zero. |
| `maxUnpaidCost` | `TestFloodClosesTheConnectionAfterBoundedWork` | |
| `maxUnsentBytes` | `TestPausedServerFillsBoundedQueue` does not end. | |
| `maxWindowCount` | `TestBurstBeyondTheWindowMovesToTLS` | |
| `maxWindowBytes` | `TestTransportMovesABurstOfLargeDatagramsToTLS` | 3 messages for each member, 17 |
| `congestionDelay`, `congestedWindowCount` | `TestTransportShrinksItsWindowBehindAFullLink` | A backlog of 0.3 s, 2.2 |
| `limitTime`, `smallMessageBytes` | `TestTransportMovesLargeValuesOffAShortQueue` | A write of 20 KB takes 0.23 s, or 6.1. |
| A probe follows an overdue large Store. | `TestTransportDiscoversAShortQueueWithinTwiceTheTimeOfTLS` | The first write of 60 KB at 100 Mbit/s takes 113 ms, or 520. |
| A control frame voids that probe. | `TestProbeProvesTheLossOfALargeStoreUnlessItsServerDelaysIt` | Two delayed Stores cause no dial. |
| `timePerByte` | `TestTransportDoesNotRepeatWhatWaitsInItsOwnQueue` | 2 repetitions, 33 |
| Arriving replies postpone a repetition. | The same | 2 repetitions, 7 |
| A delay frame postpones a repetition. | `TestDelayFramePostponesRepetition` | |
| A repeated Store brings its Commit. | `TestCommitIsRepeatedAfterItsLostStore` | |
| A successful repetition earns two. | `TestTransportCompletesWritesOnAllMembersDespiteLoss` | At 5% loss the slowest write takes 0.1 s, or 2.2. |
| A finished write repeats its Stores. | The same | 0 of 1,000 copies missing, 82 |
| `maxRepeatCount` | `TestSilentServerLeavesTheRetryBudgetToOthers` | Another server's lost request is repeated, or not. With b silent liars, 1.05 times the healthy packets, or 1.32. |
| `maxTransmissionCount` | `TestServerThatOnlyAnnouncesDelaysGetsFewRepetitions` | 8 transmissions, or the whole budget |
| `maxReplyDatagramCount` | `TestFloodOfReplyDatagramsIsNotDecrypted` | 160 of 2,000 datagrams are decrypted, or all. |
| The limit of 1 s on a server's Store time | `TestLostStoreIsRepeatedWhateverDiskTimeItsServerReports` | A lost Store is repeated before its timeout, or not. |
| `followUpTime` | `TestFollowUpIsDeliveredWheneverItsReplyArrives` | A tick just after the reply discards its follow-up. |
| `lateReplyTime` | `TestRepliesAfterTheirTimeoutReduceTheRequests` | At most 2 of 10 requests join a queue of 2 s, or all. |
| `congestionMemory` | The same | 2 s later all 10 are sent, or 2. |
| A delay frame mutes the reports of queueing. | `TestAnnouncedDelayIsNotReportedAsQueueing` | 0 ms is reported, or the server's own 50. |
| `largeLossInterval` | `TestLargeLossesMoveLargeValuesToTLS` | After losses for b+1 servers a large value uses TLS, or not. |
| The limit at a stalled operation's first large loss | The same | The same after one such loss |
| `maxRequestOverheadBytes` | `TestOnlyLargeValuesUseTLS` | |
| Faulty servers take turns in the dialer's queue. | `TestFailingServerDoesNotStarveAnotherServersDial` | Another server is dialed within 3 s, or not. |
| `recheckInterval` for probes | `TestSilentServerLeavesTheChecksToOthers` | A second silent server is dialed within 2 s, or not. |
| No renewal while checks fail | `TestNoCookieIsRenewedWhileChecksFail` | 3.0 dials in an outage's first minute, 4.0 |
| A clock correction above 0.5 s is saved. | `TestOnlyALargeClockCorrectionIsSaved` | |
| `socketBufferBytes` | A measurement: 3,000 datagrams of 1,232 bytes to a loopback socket that is not read, with `rmem_max` at 4 MiB | 1,820 are kept, or 92 with the default. Three values of 64 KiB need over 160. |

## Connections

| Timer, threshold or rule | Fails without it | With, and without |
|---|---|---|
| `recordCost` | `TestFloodClosesTheConnectionAfterBoundedWork` | |
| `readCost` | `TestReplyInReadsOfOneByteCausesBoundedWork` | |
| `frameCredit` | `TestManySmallRepliesAreNoFlood` | 500 reads succeed, or a correct server's connection is closed. |
| `frameCreditFactor` | `TestDuplicateAndVeryLateRepliesAreNoFlood` | |
| `retirementTime` | `TestRetiredConnectionClosesAlthoughAReplyIsWithheld` | It is closed after 5 minutes, or still open. |
| `HandshakeTimeout` | `TestOtherEndThatDoesNotReadTimesOut` | It has failed after a minute, or still blocks. |
| `writeTimeout` | The same | The same |
| `MaxIdleTime` | `TestLongIdleConnectionIsNotReused` | |
| `MaxSessionAge` | `TestRenewingASessionFailsNoRequest` | |
| `MaxSessionRecordCount` | The same | |
| `maxOutputBytes` | `TestSocketOutputIsBounded` | |
| `writeChunkBytes` | `TestOnlyLargeValuesUseTLS` | A large value exceeds `maxOutputBytes`. |
| `maxPooledBytes` | `TestLargeValueLeavesNoLargeBufferInThePool` | The next frame gets a buffer of 4 MiB. |
| `MaxRecordBytes` | A measurement in [connections.md](connections.md#memory-of-an-idle-connection), with records of 1,770 bytes | 25.0 KiB for a client's idle connection, 40.5 |
| `maxInlineWriteCount` | A measurement: the median of 300 calls of `Flush` with a Store of 1 MiB, over loopback. Three alternated runs at a load average of 65. | 0.92, 0.80 and 0.81 ms, or 1.57, 1.53 and 1.69 |
| `errorDelay` of `udp` | `TestOnlyAFailingSocketDelaysTheNextRead` | |

## Timeouts and estimates of one server

| Timer, threshold or rule | Fails without it | With, and without |
|---|---|---|
| The round-trip averages restart. | `TestIdleClientForgetsAPauseWithinFourReplies` | |
| `restartSampleCount` | `TestFewFastRepliesDoNotHideAServersDelays` | Two fast replies erase a delay of 200 ms. |
| `restartTime` | The same | Nine fast replies in a burst do. |
| `minTimeoutMargin` | `TestTransportDoesNotRepeatWhatWaitsInItsOwnQueue` | At most 5 repetitions, 14 |
| `MaxReportAge` | `TestRequestReportsOnlyARecentQueueingDelay` | |
| `baseRoundTripRiseTime` | The same | |
| `MaxSmallBytes` | `TestLargeStoreExtendsTheDeadlinesBehindIt` | A read behind 640 KiB gets 11 s, or 1. |
| `wire.SlowestTimePerByte` | `TestLargeReplyExtendsTimeoutsOnlyWhileItProgresses` | |
| `maxTransferGap` | The same | |
| `silenceTimeout` | `TestOnlyASilentConnectionIsReplaced` | |
| A large Store allows silence for half of its timeout. | `TestLargeWriteOnASlowLinkSendsOneCopyToEachMember` | See [large values on slow links](large-values-on-slow-links.md), also for the writer's other rules. |
| `minCheckInterval` | `TestCallTableIsScannedRarely` | At most 20 scans for 100 timeouts, 101 |
| `checkIntervalPerSlot` | The same | At most 20 for 20,000 timeouts, 202 |
| `cleanupDelay` | The same | At most 20 for 1,000 reads with windows, 934 |
| `writeGracePeriod` | `TestResumedServerDropsExpiredLookupsButExecutesWrites` | |
| `maxCallCount` | `TestOutstandingRequestsAreBounded` | |
| `followUpTransitTime` | `TestFollowUpMayBeLongerInTransitThanItsReply` | |
| `driftDivisor` | `TestServerWithAFastClockDropsNoRequestEarly` | At 200 ppm and after 4 minutes, a request expires 48 ms early. |
| `maxEstimateAge` | `TestServerClockKeepsTheLeastDelayedRecentTimestamp` | |

## Retries and maps

| Timer, threshold or rule | Fails without it | With, and without |
|---|---|---|
| `StallTime` | `TestTransportMovesLargeValuesOffAShortQueue`, `TestTransportFetchesANewMapOnce` | |
| An unanswered request voids the estimates of its server. | `TestTransportChecksAServerWithAStaleEstimate` | The write takes 1.4 s, or fails. |
| An expiring operation starts a check. | `TestTransportDetectsABlockedNetworkDespiteShortDeadlines` | 0.02 s, 2.8 |
| `retryCapacity`, `retryCapacityPerOperation`, `retryRefillInterval`, `budgetPollInterval` | `TestRetriesAreBudgetedAndResumeAfterAnOutage` | |
| `retryRefillPause` | `TestTroubleDoesNotMultiplyTheLoad` | 1.22 times in an outage, 1.99 |
| A successful retry earns two. | `TestTransportRetriesAWaitingOperationSoonAfterAnOutage` | 20 writes finish in 1 s, or 20. |
| An overdraft forgives the last one. | `TestConcurrentOverdraftsLeaveOnlyOneDebt` | |
| One exchange at a time | `TestTransportFetchesANewMapOnce` | 1 exchange, 13 |
| Up to b refusals of the map are ignored. | The same | 0 exchanges with liars, 41 |
| They count from the first retry. | `TestTransportFetchesAMapThatFewMembersHave` | |
| `minExchangeInterval` | `TestTransportRarelyAsksForMapsThatDoNotExist` | 7 exchanges, 17 |
| `invalidExchangeInterval` | `TestInvalidMapsAreFetchedRarely` | |
| `accusationInterval` | `TestTroubleDoesNotMultiplyTheLoad` | 1.38 times with forgers, 1.65 |
| An idle client's deposit for a waiting retry | `TestIdleClientRetriesWhatWaitsWhenAnOutageEnds` | At most 4 of 72 reads fail, 33 |
| `minRequestTimeout` | `TestReadEndsSoonAfterAnOutageOfAnyLength` | At most 2 s after a short silence, 4.9 |
| `maxRequestTimeout` | The same | At most 7 s after a long one, 42 |
| `maxRetryInterval` | The same | At most 2 s after long refusals, 35 |
| `minRetryInterval` | `TestNearbyServersThatRefuseGetFewRetries` | At most 3 requests to each member in 100 ms, 5 |
| A request's timeout grows with its operation's age. | `TestTransportChecksAServerWithAStaleEstimate` | The write takes at most 3 s, or fails. |
| A large value's timeout allows for all its copies. | `TestCopiesOfALargeValueShareASlowLinkWithoutARetry` | 9 Stores, 27 |
| `DefaultTimeout` | `TestReadOfSilentServersEndsAtItsDeadline` | |
| `maxTimeout` | The same | A read with a deadline in 1,000 years fails at once. |

## Plans and evidence

| Timer, threshold or rule | Fails without it | With, and without |
|---|---|---|
| `busyJobCount` | `TestBusyClientAsksFewMembersAndStillFindsAFasterOne` | At most 5.3 requests for each read, 9 |
| `probeInterval` | The same | Once a far member has become near, a read takes 12 ms, or 16. |
| `minHedgeDelay` | `TestJitterOfNearbyServersCausesNoHedge` | At most 5,100 requests for 1,000 reads, 5,308 |
| `maxHedgeDelay` | `TestLostReadIsRetriedSoonAfterASlowPeriod` | At most 2 s, 4.0 |
| `hedgeInterval` | `TestHedgeMarginFollowsTheShareOfHedgedReads` | Without the margin, [ticks took 45% of the CPU](request-plan.md#what-failed). |
| `maxHedgeMargin` | `TestBusyClientHedgesSoonAfterAPeriodOfJitter` | At most 100 ms, 519 |
| `collectionDelay` | `TestAuditHearsTheFarthestMember` | |
| `syncMargin` | `TestFollowUpsAfterAnFsyncSaveTheWriteBack` | 0 Stores, 4 |
| `minFollowUpRoundTrip` | A measurement in [one-machine-speed.md](one-machine-speed.md#33000-operationss-and-the-peak), one run each | A read p99 of 9.7 ms, 18.4 |
| `supersededCommitInterval` | `TestSomeReadsCommitASupersededVersion` | 5 to 50 Commits for 200 reads. It is 155 at 1, and 0 at infinity. |
| `contentionMemory` | `TestContendedRecordIsReadFromEveryMember` | [A peak p99 of 108 and 105 ms, or 114 and 122](request-plan.md#measurements) |
| `handshakeDelay` | `TestPlanFollowsMemberHealth` | A disconnected member ranks last, or first. |
| `excludedDelay` | The same | 5 members are asked, or 9. |
| `responsiveAge` | The same | Without a recent reply 9 are asked, or 5. |
| Two deviations in a member's rank | The same | |
| `missWeight` | `TestLiarsDelayReadsNoMoreThanStoppedServers` | A p99 of at most 23 ms, 84 |
| The miss scores halve. | `TestFormerSuspectCostsNoSpareRequest` | At most 5.3 requests for each read, 6.0 |
| `decayReadCount` | `TestSuspectStaysOneThroughAPauseAndThroughABurst` | At most 19 ms after a pause, 35 |
| `decayInterval` | The same | At most 19 ms after a burst, 135 |
| `minExclusionTime` | `TestProvenLiarIsNoLongerAsked` | 2 requests to the liar, 15 |
| `maxExclusionDoublings` | `TestPersistentLiarIsAskedRarelyButWithinTwoHours` | 1 to 6 Reads in two hours. It is 120 without doubling, and 0 without the limit. |
| No audit follows a contended read of over `slowJobTime`. | `TestSlowReadOfAContendedRecordCausesNoAudit` | 9 Reads, 18 |
| Windows ignore queueing. | `TestWindowsFollowTheRouteAndNotAPastCongestion` | A window of 23 ms after a congestion, or 0 |
| `auditInterval` | `TestProvenLiarIsNoLongerAsked` | 1 audit, 2 |

## Batches and overload

| Timer, threshold or rule | Fails without it | With, and without |
|---|---|---|
| `BatchingCount` | `TestReadsOfOneBatchShareRequestsButNoBuffer` | 9 requests, 18 |
| `SaturationCount` | `TestLongQueuesReduceTheJobsInFlight` | 128 jobs in flight, 512 |
| A quarter of the slots behind long queues | The same | The same |
| `SlotCount` | `TestOverloadedClientRefusesWithoutSending` | |
| `MaxCount` | The same | |
| `maxQueueTime` | The same | |
| A queued operation needs as much time as it has waited. | `TestQueuedReadIsNotSentWithLessTimeThanItHasWaited` | 9 requests, 18 |
| `slowJobTime` | `TestReadsOfOneRecordWaitForASlowOne` | At most 20 of 40 reads are sent, or all. |
| `minBatchDelay` | `TestSaturatedClientAddsLittleToTheQueueingDelay` | 0 ms in a batch, 1 |
| `maxBatchDelay` | The same | At most 10 ms, 40 |
| `filterDuration` | `TestCallersBehindAFIFOQueueKeepMostOfThePeak` at 0, `TestShortDeadlineSufficesAgainAfterASlowPeriod` at infinity | Over 80% of the peak succeeds, or nothing. |
| The filter's headroom of 1.5 | `TestCallersBehindAFIFOQueueKeepMostOfThePeak` | Over 80% of the peak, 45% |
| `expiryDivisor` | `TestReadsThatWouldExpireAreNotSentAlthoughNoneSucceeds` | At most 50 of 200 reads are sent, or all. |
| `successDivisor` | `TestShortDeadlineSufficesAgainAfterASlowPeriod` | A feasible read succeeds, or is refused. |
| Half of `longestTimeout` is never refused. | `TestCallerWithAConstantTimeoutIsNeverRefused` | The same |

## Confirmation and maintenance

| Timer, threshold or rule | Fails without it | With, and without |
|---|---|---|
| `confirmationLifetime` | `TestConfirmationDatesFromTheOldestRequestThatCounts` | |
| Answers above half that age are discarded. | `TestOperationAfterASuspendWaitsForAMajorityOfNewAnswers` does not end. | |
| `confirmationPollInterval` | The same | |
| A confirmation over an hour in the future is ignored. | `TestSavedConfirmationOfUnknownAgeIsIgnored` | |
| `minRoundInterval` | `TestExpiredConfirmationAsksRarelyAndKeepsAsking` | At most 8 rounds in the first 10 s, 34 |
| `maxRoundInterval` | The same | At least 4 rounds in 50 s of the third minute, 1 |
| `pollInterval` | `TestIdleClientConfirmsItsMapAndRarelySavesThat` | An idle client's map is confirmed, or not. |
| The confirmation is saved hourly. | The same | |
| The cookies are saved hourly. | `TestChangingCookiesAreSavedRarely` | At most 1 write in 20 minutes, 15 |
| A poll is repeated only for `StallTime`. | `TestPollOfASilentServerNeverStalls` | |
| `backgroundDelay` | `TestOneShotCommandDialsNothingInTheBackground` | 0 dials in the first 50 ms, 18 |
| `connectConcurrency` | `TestWaitUntilConnectedDialsEveryServerOfALargeCluster` | 120 servers are dialed, or 107. |
| `probePollInterval` | `TestWaitUntilConnectedReturnsOnceTheProbesAreAnswered` | At most 0.6 s, 10. Without the wait, no route can use datagrams yet. |
| `closeTimeout` | `TestCloseWaitsBrieflyForAQueuedRequest` | `Close` waits 1 s for a dial. It waits 0 s at 0, and 5 s at infinity. |

## Constants that cannot be disabled

| Kind | Constants |
|---|---|
| Buffer sizes | `readBufferBytes`, `blockingReadBytes`, `handshakeReadBytes`, `typicalFrameBytes`, `vectorLength`, `maxDatagramBytes`, the 256 slots for contended records |
| Encodings and scales | `slotBits`, `memberShift`, `phaseShift`, `hedgeMarginScale`, `recordHeaderBytes` |
| The gains of moving averages | 1/8 and 1/4 from RFC 6298, and 1/4 for the base round trip and the deadline filter |
| Limits of the [datagram format](../docs/transport.md#datagrams), which servers enforce | Those of `internal/transport/datagram` |

## What the exercise showed

- `minClockCorrection`, `initialStoreTime`, `stableLifetime` and `minEstimateTime` failed no test either, and were deleted.
- The idle client's deposit was deleted too, and restored. Three seeds had hidden its effect: over eight, 1.9 to 4.8 of the operations that wait when an outage ends failed without it, and 0.6 to 0.9 with it.
- Two rules are needed only by a test that isolates them. 6,000 seeds had no stall without the turns in the dialer's queue. Behind a link of 10 Mbit/s with a queue of 25 KB,
  either rule for large losses gives the same times without the other. These are the first candidates for deletion.
- `slowJobTime` compares with the record's latest read, not its oldest. With reads 50 ms apart and replies 400 ms late, all 40 reads were sent, so the rule does not relieve a record that is read that often until the client is saturated.
