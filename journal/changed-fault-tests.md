# Review of the changed fault tests

A fault test or checker may be replaced only by one as strict, and someone else must check the replacement. A separate model instance, which had written none of the code,
read the removed and changed lines of the tests and scenarios commit by commit since release 0.1.0, and the simulator's and the history's checkers.
A new test that was loosened before its first commit is visible only if its author said so.

| Test or checker | Change | Commit | Verdict |
|---|---|---|---|
| `TestLimitKeepsALinkFullAndItsQueueShort` | Allowed 20 s instead of 5 s after it had failed | 636bcf4 | **Weaker. Restored**, and [the limiter fixed](overload-control.md#overshoot-after-a-sudden-load) (4cc99a6). |
| `TestPausedServerFillsBoundedQueue` | No longer required "not sent" for a request that was still queued | 11cf4c3 | **Weaker. Restored**, with the behavior (3677764). Only error messages depended on it. |
| `TestInvalidRepliesCloseTheConnection`, `TestRepeatedReplyIsDeliveredOnce` | A repeated reply, an unknown ID and a wrong kind no longer count as malformed | 11cf4c3 | Accepted. `TestOnlyTheFirstMatchingReplyIsDelivered` requires that none is delivered. Late and repeated replies now come from correct servers too. A wrong kind is no longer evidence, which is a small loss of detection. |
| `TestUnsolicitedPartialFrameClosesTheConnection` | Requires the close, not an accusation | 11cf4c3 | Accepted. The accusation was the fault that blamed a correct server. |
| `TestWithheldReplyExpires` | A real timeout instead of an edited timestamp | 11cf4c3 | As strict |
| `TestDominantFlowIsRestrainedOnlyWhileOthersSuffer` | A range of refusals instead of one refusal | 636bcf4 | As strict. It bounds both sides. |
| `TestListenerDelaysTheQueriesOfADominantRecord` | Reported 45 ms instead of 15 ms, with a higher threshold in the product | 23d290f | Reverted in b5dad6f |
| `TestLateRateShowsAShareOfDroppedOrDelayedLookups` | Deleted with its counter | 6daaa35 | Accepted. `TestLiarsDelayReadsNoMoreThanStoppedServers` checks the effect. |
| The tests of detached TLS sessions and of the eviction order | Deleted with that code | e08517a | Accepted. The tests of constant eviction, revocation and a split frame remain. |
| `TestWallClockStepIsIgnored`, `TestSuspendIsCounted` | Merged; a forward step now counts as elapsed time | 2589669 | Accepted. Ignoring the step was the fault. |
| `TestOutageIsNeverNotFound` | The gateway must be unready during the outage and ready after it | 45a9422 | Stricter |
| `TestAuditLogFollowsRotation`; the gateway's refusals | Replaced by `TestRotationUnderTwoWritersLosesNoEntry`; new status codes and non-empty bodies | 855949c | Stricter |
| `TestEveryBehaviorIsMasked`, `TestEveryKindOfFaultIsMasked`, `TestServiceReturnsAfterCongestion` | Run on both transports | a8c7f93, 9f99896 | Stricter. Each transport gets the whole former load. |
| The contract scenarios | Share a base file | c2c0881 | The values are the same. |
| The load generator | A higher default for `outstanding` above 32,768/s; deadlines rounded up by at most 1 ms | dae6f42, dfae32c | Accepted. No check of answers changed. Fewer arrivals are dropped, so failure counts above that rate do not compare with those of 0.1.0. |
| The history checker | Conditional writes and tombstones | 7976c33 | As strict for reads and writes |
| Process tests at b=1, and `TestDev` | Six and ten servers instead of five and nine | e0c743c | Accepted. These are the new defaults, and the simulator still draws five. |
| `TestValueKeyRotatesUnderLoad` | A client without the key must refuse to write | 1f9473c | Stricter |
| The coordinator's and the read's tests | Moved to the engine, or rewritten for pages | 3b44f82, 050317c, dc7f6f9 | Accepted. Only `TestEarlierOperationsTimerAndReplyAreIgnored` has no successor, and jobs are no longer reused. |
| The flipped bit, zeroed sector and corrupt value tests | One bit must be corrected, so the others flip two; exactly one partition is incomplete | 799a9a8 | Stricter |
| `TestMissingOrShortenedFileIsReported` | Replaced by tests of every file and pair of files, which accept a repair instead of a report | 799a9a8 | As strict: no write is lost silently. |
| `TestConcurrentEditsSurviveImports` | Its successor on real processes edits only conditionally | 76d17e6 | **Weaker. Restored** as `TestConcurrentBlindWritesSurviveImports`. |
| `TestOutageFailsImportAndExport` | Accepts a backup that is marked as incomplete | 76d17e6 | **Weaker. Restored** for the command: exit code 4, and no file under the backup's name. |
| `TestInterruptedImportResumes`, `TestExportOmitsUndecryptableRecordsOnlyOnRequest`, `TestByzantineServersChangeNoCountOrBackup` | Killed processes, the real commands, and a second import that now updates | 76d17e6 | As strict on the data |
| `TestOrderOfImportsMakesNoDifference` | Skipped a whole list after any conflict | 76d17e6 | **Too wide. Narrowed** to the one resource, and to `unknown-order`. 1,000 seeds pass. |
| `TestKilledImportsBesideEditsLoseNothing` | Accepts `unknown-history` for one resource, only with blind writes | 76d17e6 | Accepted. The import reports it and fails. |
| `TestSettleCountsNoServerThatRestartedMeanwhile` | Stops the agent, after a stricter assertion had failed | 6378bcb | Accepted. The agent's read is a legitimate way to finish. |
| The two older tests of `settle`; `TestReplacedEvidenceGivesAnUnknownOutcome` | Expect a new write; expect a known outcome | 4fba3ec, b675d50 | Stricter |
| `TestEveryMutationIsCaught` | Searches past violations that are not wrong answers | ee9fb8d, c85950b | As strict: a wrong answer within the same 5,000 seeds |
| Three mutations of conditional writes | One may stall; two are caught only by scripts | 03ff52b, 6a555f1 | **Weaker.** `equal-ballots` must again give a wrong answer. For the other two the scripts must fail, but the seeds are no evidence. Every mutation of 0.1.0 remains. |
| Simulator: faults, liars, workload and draws | More kinds; a first flipped bit is no lost disk | 6355cf1, a59b556, 4fba3ec, fe59d90 | Stricter, except that seeds with conditional writes make fewer calls |
| Simulator: excluders counted by map, not by epoch | For forks | 205ff53 | Equal without a fork |
| Simulator: the search for a linearization | Version order first, and a budget of steps | 493b580 | As strict. The first search accepts a subset, and an exhausted budget is a violation. |
| Simulator: an import that 0.1.0 abandoned | A conditional write may replace it | a59b556 | Accepted. It is the documented behavior, for counter 0 only, and not if a read returned it before the call. |
| Simulator: progress | No stall exception; liars keep lying; `recover` may help | 4fba3ec | Stricter, but **one check was lost and is restored** (fd959ac): after at most n-q lost disks, repairing the liars must suffice without `recover`. |
| Simulator: a membership change that names faulty members | Counted as done, whomever it named | 4fba3ec | **Too wide. Narrowed** (fd959ac): after the faults it may name only liars. 40,000 seeds pass with both checks. |
| `TestInventedAbandonedWritesCauseBoundedWork` | Its liar falsifies every summary | d04a050 | As strict |
| The mutation `inactive-member-votes-for-a-removal` | Only its script must catch it | d04a050 | **Weaker, and left**, like those of conditional writes |
| `TestRestartOfBothEndsNeedsNoHandshakeOrCorrection`, `TestWrongClockEstimateIsCorrected` | A Query precedes the Store; a deleted field is not read | 78aa3c9 | Accepted. `TestStoreIsNeverDatedByAnUnconfirmedOffset` checks the new rule. |
| `TestServersThatLieOnlyToClientsAreNamed` | Uses the coordinator, and triggers its map polls itself | 8710f9b | **Weaker, and left.** It no longer shows that an ordinary client reports a liar unprompted. |
| `TestConstantEviction` | An empty refusal for overload counts as no answer, not as a wrong value | dae9679 | The reviewer's own change. On a starved core all 88 "wrong values" were such refusals. 4695855 removed this exception again; see [speed-independent-tests.md](speed-independent-tests.md). |
| `TestOutstandingRequestsAreBounded` | The mock's dial outlasts its 5 s timeout | 3677764 | The reviewer's own change. Under the race detector and load, the dial timed out before 32,768 requests were queued. No assertion changed. |
| `TestConstantEviction`, and the transport's fixture | The test's peer reports no queueing delay; the allowance for refusals is gone | 4695855 | Stricter than the reviewer's change. A third reader accepted that one and the row above. |
| `TestOneFlushSharesDatagramsAndSaturationMovesToTLS`, the test of forged rejections | Silence checks are off | 4695855 | Accepted. The second now fails without the rate limit, and did not before. |
| The test of delayed Queries; `TestByzantineServers` | Sends a burst; waits for the same metric | 4695855 | Accepted |
| Repeated kills, and a crashing writer's `Open` | A kill waits for the previous recovery | db49126 | **Weaker. Restored.** Each recovery must again finish before the next kill. Six runs of six passed on four cores of a busy machine, with recoveries of 3.6 to 5.0 s against 5.5 s. |
| `TestPageAboveItsCursorIsRejected`, the mutation for truncated pages, `TestQueuedArrivalsKeepTheirOrderAndDeadline` | Follow the Fetch beside paging; allow the deadline's rounding of 1 ms | Up to bd57b57 | Accepted |
| Simulator: `Abort`; `TestWipedMembersDoNotReviveAnOldEpoch` | Fails outstanding requests; refuses the Stores that it dropped | cf5c07b | Accepted. The transport does so, and the test still catches its mutation. |
| Simulator: the start of a write of unknown outcome | Its call, not the end of its Query | 733af1b | Accepted by a second reader as a correction. See [the campaigns](simulation-campaigns.md). |
| `TestFloodingLiarsDoNotProlongPaging` | Fails after 6,000 messages | dd1847f | Stricter. Under `shared-cursor` it had run for minutes. |
| The mutation `settle-fences-one-register` | Only its script must catch it | 495613b | **Weaker. Restored**, and then [deleted with its rule](settle-and-auxiliary-registers.md#the-rule-that-both-registers-are-fenced). |

These changes came with [the new rules of `settle`](settle-and-auxiliary-registers.md), and are listed by their author. [The verdicts](#changes-since-release-020) follow.

| Test or checker | Change | Why |
|---|---|---|
| Simulator: the administrator | Gets IDs from the agents' reports, and keys only from failing operations | Stricter. It had the checker's map from IDs to records. |
| Simulator: a write by `settle` | A blind write only if the record itself is in doubt | Stricter |
| Simulator: `ErrOutcomeUnknown` | A violation unless explained | Stricter. It was only counted. |
| Simulator: `ErrUnavailable` from a conditional write | **Allowed** if `settle` has fenced that slot | New behavior: the pair is closed while `settle` moves the record. A new probe requires that an Update succeeds in the end. |
| Simulator: the model of a settlement, after seeds 30001838, 30010654 and 30016240 | The command's vote counts as a read; one of two concurrent choices may replace the other | The new model had rejected a rewrite of a value that only `settle` had read. No client's write is excused. |
| Simulator: probes, after seed 30017019 | Also read the record of the removal race | Liars withheld its only copies, so `settle` asked for a key that no simulated user reported. The read is one more operation that must finish. An ID whose key nobody uses can stay undecided; see the entry above. |
| `TestSettleKeepsAWriteThatIsInFlight`, `TestSettleKeepsTheFirstWriteOfAnAbsentRecord` | Replaced by `TestSettleKeepsABlindWriteThatIsInFlight` | Stricter. The write completes after the last vote, which the former tests did not require to survive. |
| `TestSettleFencesUndecidedAuxiliaryRegisters` | Expects the proposal as a second candidate, and one fence on an unused pair | The new behavior |
| `TestFenceIsAboveTheSlotOfALostVersion`, `TestSettleEndsAnInterruptedCreation` | Pass the key. The first requires that no register is undecided, not two fences. | Nothing else identifies their records. |
| `TestReconcileEndsAFork` | Expects epoch 5, not 4 | The suspended map takes one epoch. |
| `mutate` | Searches past violations that are not wrong answers | As strict: it still needs a wrong answer within the same seeds. With the new schedules, `skip-fsync` and `next-counter` stall or fail first. |
| The mutation `rewrite-skips-the-wait` | Deleted with the wait | `rewrite-begins-a-chain` and `rewrite-without-a-promise` check what replaces it. |

## Changes since release 0.2.0

Another model instance, which had written none of the code, read the changed and deleted tests, checkers, scenarios and mutations from 10a8415 to d79393d, except those of import and `Patch`.
Of the test names of 10a8415, 13 were gone before `ErrNotSent` was deleted, and two mutations. No existing scenario file changed. [Its review of the code](second-reading-0.3.md) is separate.

### The simulator and `settle`

| Test or checker | Verdict |
|---|---|
| `ErrUnavailable` behind a fence | **An exception, and too wide. Narrowed.** Any fence on the pair excused it, even for a call whose first read had failed. It now needs a fence of the call's own chain, for a choice that `settle` drew. Every other fence follows a write of the record, and must give a conflict. |
| `ErrOutcomeUnknown` only if explained | Stricter. The three explanations are the documented ones. |
| `settle`'s vote as a read | Sound, and no exception. The command writes that version back, as a read does, and an added read only constrains the history. |
| Either of two concurrent choices may win | An exception, accepted. It covers only a version that the administrator chose after the command began. A client's write on top of that is not covered. 10a8415 let every choice replace anything. |
| A choice may replace a candidate; a blind write if the record is in doubt | Stricter than 10a8415, but the seeds cannot tell whether the right candidates were offered, because their administrator draws any. Only the scripts in `fence_test.go` check that. |
| The probes that give the administrator a key | No oracle: it is the key of an operation that stalls or is refused, and a refusal without a fence or a lost write is itself a violation. The added read of the removal race's record did follow a failing seed, and **progress is weaker than in 10a8415**, where `settle --delete` ended any ID. That was the fault G5, and the runbook states the remaining case. Accepted. |
| `mutate` searches past stalls | As strict: the same seeds must give a wrong answer, and each skipped seed must pass without the mutation. `equal-ballots` may no longer stall, which is stricter. |
| `rewrite-skips-the-wait`, `settle-fences-one-register` | Deleted with their rules |
| The two tests of a write in flight | Their successor covers both cases, also the absent record. |
| `TestSettleFencesUndecidedAuxiliaryRegisters`, `TestSettleEndsAnInterruptedCreation`, `TestReconcileEndsAFork` | Follow the new behavior, with exact expectations |
| Seeds with a frozen wall clock draw no slow network (081a012, and earlier for round trips) | **Narrower. Restored** (86eb30b). The simulated clock also froze durations, which a real process takes from the monotonic clock, so that proposers backed off for 30 ms after ballots of 1 s. On a slow path the monotonic reading now advances. Elsewhere it still stands still. 5,000 seeds with that clock and conditional writes pass. A second reader accepted the new clock. It depends on the layout of `time.Time`, which its test checks. |

### The client and the server

| Test | Verdict |
|---|---|
| `TestServerCannotAnswerForAnother` | **Weaker. Restored.** The other keys belonged to a second client, so a client that tried all of its keys would have passed. |
| Closing the connections to a revoked server | It had no test, and **its deletion was a leak**. Two tests now cover requests and replies on an open connection. |
| `TestServersThatLieOnlyToClientsAreNamed` | Stricter. An ordinary client again reports the liars unprompted, which ends the entry for 8710f9b above. |
| `TestProvenLiarIsNoLongerAsked`, `TestInvalidMapsAreFetchedRarely` | Follow the new accusations and exchanges, with exact counts |
| `TestBudgetBoundsRetransmissions`, `TestConcurrentRetriesLeaveOnlyOneJobsDebt` | As strict, in `rpc/budget_test.go` |
| `TestCongestionOpensFewConnections`, `TestRedialAfterATimeoutNeedsASlot`, `TestAttachedPeersReturnAfterRestart`, `BenchmarkRestart` | Deleted with their mechanisms. Their successors require no dial for a full window or without demand, and `TestTroubleDoesNotMultiplyTheLoad` bounds the dials. |
| `TestTimeoutStartsAfterTheHandshake` | Deleted with the connecting state. A handshake now counts toward a request's timeout. |
| `TestOneFlushSharesDatagramsAndSaturationMovesToTLS` | Deleted with the batching of requests. Its successor checks the window exactly. |
| `TestForgedRejectionsCauseFewHandshakes` | Stricter: the same limit, with the reachability checks on |
| `TestDelayFramePostponesRepetition`, `TestStoreTimeoutIncludesTheServersDiskTime`, `TestProbeAfterASlowHandshakeWaitsLonger`, `TestBlockedPathFallsBackToTLSAndReturns` | As strict |
| `FuzzReplyPayload` | No longer checks two deleted counters. It still requires exactly one outcome. |
| The assertions on `ErrNotSent`, and `TestExecutedStoreIsNeverReportedAsNotSent` | Deleted with that error. No code read it, so no outcome of a write depended on it. |
| `TestCookieGrantsNoAdministrativeRequest`; the tests of cookie keys | Exchange is allowed, and a renewal keeps the cookies, as designed. Expiry, revocation and a new private key are each tested. |
| The readiness of a revoked server | Accepted. The first version, never released, relied on a delivery that the product does not promise. The manual says so. |
| The tests that moved to `tlsconn` and `server`; `TestFramesThatExpireInAQueueAreNotSent` | Every moved test has a successor of the same name. The last one lost a wait, and no assertion. |

### The deletion of `ErrNotSent`

Another model instance, which had written none of the code, checked these changes by reading them. Verdict: accepted.

| Claim or change | Verdict |
|---|---|
| No production code read the error | Not quite. `receiver.HandleFailure` read it, so that an unsent request did not count a malformed reply again. One malformed frame can now count once for each held request, but only against the server that sent it. No outcome of a write depended on the error. |
| A write whose Store was queued reports `ErrOutcomeUnknown` | True. `execution.explain` asks `Write.MayTakeEffect`, which is true from the choice of the version on, before any Store is queued. A new epoch keeps that version, and only reads move to another execution. `TestCanceledWriteHasAnUnknownOutcomeOnlyIfItSentAStore` tests it. |
| `TestExecutedStoreIsNeverReportedAsNotSent` | Its property cannot fail any more, because no error of the transport says that a request was unsent. |
| The assertions of `link_test.go` | Each keeps its cause, and three are stricter: every failure after `Close`, the dial's timeout, and the wrong identity. `TestSendChecksHandlerAndClose` accepts any error for a missing handler, which now has no sentinel. |
| `TestTimeoutStartsAfterTheHandshake` | It asserted a behavior that bfd7265 removed on purpose. That can cost time, but no answer. No test of `rpc` replaces its second assertion, that a slow handshake does not abort the connection. |
| `BenchmarkRestart` | A measurement of reconnection, which no longer exists without demand. It checked no promise. |
| `Faults: 1` in `openPeer` | It came with bfd7265. The budget for large losses has b tokens, and is empty with 0. It also raises the number of bad paths that means a blocked network from one to two. No assertion changed with it. |

### The harness and the fixtures

| Test or checker | Verdict |
|---|---|
| `TestRepeatedKillWaitsForThePreviousRecovery` | Deleted with the wait that db49126 had added. Stricter. |
| Operations of revoked workstations are not measured | An exception, accepted. It covers only operations that end after their site's revocation began. They stay in the history, and at least one must fail. |
| `normal_within` | New. It needs five normal seconds in a row and no later failure, but ignores a later slow second. Only the limit on the worst second covers that. |
| The upgrade tests | Stricter: the same assertions, for both releases |
| A simulated server runs maintenance once its disk has space again (7bc462a) | Accepted. A real server's loop runs it whether or not anything was written, so the simulator was wrong. |
| The first search for a linearization orders each version's reads (2dfe2c5) | Accepted. It only removes paths: each step must still pass the same specification, and the full search follows a failure. |
| A burst's crashing writers use the message-level link (fd3c102) | Accepted. They are the fault, and more of their Stores now arrive. |
| The simulated connection has a receive window and the client's limit on floods (807895d) | Accepted. It gains two limits that every real connection has. |
| A run with a value of 128 KiB gets 10 Mbit/s instead of 2 in its progress checks (807895d) | **Easier, and changed after seed 31090818 failed. Restored** (86eb30b). That seed needs 29 of the 60 s, so the test was right, and [the client is fixed](large-values-on-slow-links.md). |
| `TestSlowWriterCountsNoMarkedCopy` refuses the agent's Stores (0888408) | Stricter, and accepted by a second reader. No assertion changed. The agent's Store canceled the marks that the writer must cancel itself. With its mutation the test fails, and passes again without the added line. |
| `useClients` starts the liars after the clients have connected (93b3c69) | **Narrower. Restored** (6fcb828) for the tests. Only benchmarks connect first. |
| A firewall in front of all servers ends with the faults (133cd86) | **Narrower, and left.** To a client, blocked UDP and n-q silent members look like an outage until its (n-q+1)th dial, and it may have spent its first b+1 during the faults. Up to five dials within the 60 s exceed the four a minute that `TestTroubleDoesNotMultiplyTheLoad` allows in an outage. With a lasting firewall in every seed, 28 of 6,000 stall. A `checkDialInterval` of 30 s leaves 1 of 6,000, and takes exactly 4.0 dials. With 15 s it takes 6.0, and that test fails. One of the stalls also lost its tokens to handshakes that succeeded, but whose replies came after their timeouts. |

### Hot records and the start of a fleet

| Test | Verdict of a second reader |
|---|---|
| The harness's crashing writers use TLS | Accepted. They are the fault, and a congested client had refused most of their Queries. The test's assertions are unchanged. |
| The test of windows expects a `FollowUpDelay` that is 5 ms longer | Accepted. It follows the new rule, with an exact value. |
| `TestServiceReturnsAfterCongestion` also loses bandwidth and crashes writers | Stricter |
| `TestTransportMovesLargeValuesOffAShortQueue` allows the first write 0.4 s instead of 1 | Stricter |
| `TestLargeReadOnASlowLinkAsksFewMembersForTheValue` | Reported by its author, with no second reader. Its first draft also required at most 5 copies of 1 MiB, and failed with up to 8. That case was dropped before the first commit, and [remains a miss](large-values-on-slow-links.md#reads). |

### Import

| Test | Verdict of a second reader |
|---|---|
| `TestInterruptedFirstWriteClaimsNoEditedEntryOfAnotherSource`, `TestTakeSourceOfUnknownOrderKeepsAnotherSourcesEdit` (843b705) | Accepted. `--take-source` now leaves an ambiguous conflict open. Both tests require that, and that the list is unchanged, and then the same final lists as before. The property test's model is unchanged. |

## Changes since release 0.3.0

Each verdict is from a model-run tester that had written none of the code, and that read the commits of one area since 5295b29. Tests that only gained cases are omitted.
One more model read every removed line of the 90 files that had one at 8a8e6f4, agreed with the verdicts, and supplied the missing ones.

### Storage and the register

| Test or checker | Verdict |
|---|---|
| The progress check counted two old disks as lost | **Weaker. Restored.** Only seeds with b liars give the agents saved disk positions. |
| The mutation `query` needs a rebuild, and left `TestEveryMutationIsCaught` | **Weaker.** `.ci/run` now runs it. |
| The tests of `Write` and of admission script seven Query replies instead of five | As strict. In two unchanged tests, "no Store after six replies" now follows from that wait alone. |
| The mutations of discarded copies, removals and damaged values | The same flaws in the new text |
| The mutations of the 2 s window run against servers without inspections | As strict |
| Inspections masked three mutations of the removal, and no test needed the fence's comparison of boot IDs | **Weaker. Restored** (9c991ba, 60debcb) |
| In a quarter of the seeds, the liars' acknowledgements did not count | **Weaker. Restored** (60debcb): they invent inspections only after the faults. |
| The tests of unreadable tails and of missing inodes covered less | **Narrower. Restored**, except that no seed waits 5 minutes for a manifest |
| The availability case of `TestReturnedDirectoryIsOldOnlyWhereItsReplacementHasServed` is an expected failure | **Weaker.** It is the test of core4-3, whose fix was undone. |

### `settle`, `recover` and membership

| Test or checker | Verdict |
|---|---|
| The exemptions of recovered records and of lost receipts | Stricter. They now cover single lost versions, and need a cause. |
| `listSurvivingStates` and `emptyRefusingServer` trusted the product's minimum epochs | **Weaker. Tightened** (fb2dc07): a refusal is a violation unless the simulator has given that server an old disk or ignored it. They had hidden core2-1 and core2-2. |
| Lost writes are forgotten at each activation; `ErrCannotStore` may blame any server beside a lying outsider | Slightly weaker, and accepted. Disks can now be lost during a recovery. |
| `settle` may run for a suspended record | **Slightly weaker, and left** |
| A pause before a step lasted at most 40 s | **Slightly weaker. Removed** (8b64d25): a longer one must finish within 20 s of its end. |
| The simulated `recover` accepts data loss | As strict. No seed can notice a needless suspension. |
| The scripts of `settle` and of expired proposers use clients without generations | As strict. Generations would hide the fences that they test. `TestSettleKeepsADecidedValueWhoseWriterIsPaused` no longer checks the class of the proposer's error. |
| `TestSettleKeepsABlindWriteThatIsInFlight`, `TestSettleExceedsTheSlotOfAnInterruptedRun`, `TestRecoverNamesNoServerAfterAMapChange`, `TestNewMemberDiscardsAVersionThatARecoveryDropped`, the set-up of forks | As strict |
| `TestUninterruptedPartitionsMatchEveryEpoch` | Nearly as strict. Beyond 64 epochs it relies on the product's first entry. |
| `TestStaleVersionMatchesNothingAfterRecover` passes `--allow-missing-records` | **Slightly weaker, and left.** Its assertions are the same. |
| Four mutations of `settle`'s counter were deleted | Three went with their code. `settle-has-no-margin` is back (76880ac). |
| `TestReconcileEndsAFork` expects epoch 8; the mutation `change-blames-a-member-for-its-group` has another test | As strict |
| The mutation `reconcile-without-catch-up` removed three rules at once; `TestMemberThatJoinsLateDiscardsADroppedVersion` no longer ran `Apply` | **Weaker. Restored** beside the new ones (b44fb5a) |
| `TestEmptyClusterIsSuspendedUntilItsRestoreHasFinished` had only a cluster with a tombstone | **Weaker. Restored:** it has both cases. |
| `TestCopyAheadAndLiarsReviveNoDroppedVersion` no longer requires that the copy is deleted (fb2dc07) | **Weaker. Replaced** (76880ac): no correct server may store the version. |
| A lost conditional write may return if a proposer stores it again (72e315f) | **Too wide. Narrowed.** It had also excused a read between the loss and the republication. |
| `recoverFromCopies` repeats `recover` once after a restart (b2b00ac) | Slightly weaker, and accepted |
| `addLateLoss` excused any host whose clock had ever stopped; every old disk counted as lost after a recovery; the administrator overrode `ErrUncheckedSurvivors` | **Too wide. Narrowed** (257bc1e) |
| Any server that refused the end of a suspension was emptied without a violation; every seed discarded unreadable data | **Too wide. Narrowed** (3de792e), which exposed simulator-2 |
| `startChange` repeated a refused change also after the suspension | **Slightly weaker. Narrowed** as its reviewer proposed |
| A server that has stopped on a full disk does not count as refusing a map | Justified |
| After an interrupted `recover` with unread copies, progress with q servers is checked only after another run (`needsAnotherRecovery`) | **Weaker for progress, and left** |
| The mutations `chain-fence-allows-ballots`, `recover-skips-the-wait` and `recover-skips-the-expiry` were deleted although their rules remained (58728f6) | **Weaker. Restored** (4fd23fc) |
| Two mutations went with their code; five name new tests; `TestProposalThatSettleOmitsDoesNotSucceed` and two tests of `settle` require the suspension | As strict |
| Only a change of servers extends the progress deadline; a patch's unknown outcome needs a cause; stopped clocks and lost groups | Stricter |
| The simulated administrator takes a changed record's vouched candidate and ends an interrupted suspension; disk faults skip empty `.new` files | As strict |
| In the check of late results, a lost copy counts until its member's catch-up (b514dd3, after seed 121155325) | The checker was wrong. **Slightly too wide. Narrowed** by its reviewer (4fd23fc) |
| Liars confirm a suspension in two thirds of the seeds (4bdf498) | Stricter. An unignored liar takes part in 308 of 557 lossy recoveries, instead of 92 of 505. |
| Four mutations of returned disks, positions and `settle` follow the code or name a new test | As strict |
| `hasUnreadCopies` also counts former members (aa3784c) | **Slightly weaker, and left:** it trusts the product's flag. |

### Keys, backup and import

| Test | Verdict |
|---|---|
| `TestDamagedStateIsNeverTrusted`, `TestConcurrentPublishersShareOneHistory`, the run numbers in `TestImportContinuesFromStateOfTheFirstFormat` | **Weaker. Tightened** (41f569c). The first had hidden tools2-5. |
| `TestSiteRevocationCoversExactlyTheEarlierCertificates` lost its count of trusted servers | The suite is as strict: another test fails under the tester's mutation. |
| `TestLaterServerBundleHasRevocationsButNoData`, `TestInvalidCookieIsNotTriedUnderEveryKey`, `TestBadLineIsReportedByFileAndLine`, the tests of the backup's header and of restored lists | As strict |
| `TestEveryFormOfMedicationReferenceResolves` gave every form a base URL; a helper dismissed `restored-ledger` unchecked | **Slightly weaker. Tightened** (532eb87) |
| `TestAdminDirectoryOfThePreviousReleaseWorks` no longer showed a rising version | **Weaker. Tightened** (b44fb5a) |
| `TestLaterServerBundleHasRevocationsButNoData` compares the signed bytes (b44fb5a) | As strict, by a second model's reading: equal bytes imply equal versions. |
| `TestUnwritableDirectoryRequiresConfirmation`, `TestEmptiedServersRaiseNoListVersion` and `TestAgentSpreadsARevocationThatOneServerHasStored` passed without their rules | **Weaker. Restored** (759a67d, 14c2b28 and the fixes of keys6) |
| `ExpiredMapNeedsMajorityOfSites` needs an agent for a read with five of nine servers | Stricter for safety, and weaker for progress, as the fix of network-5 is |
| Import's model allowed a dispute in any chart that was in use and got another patient; the mutation `undo-forgets-withholding` became a larger flaw | **Looser. Tightened** with the fixes of import6 |
| `TestSwappedMapWithoutPatientsWithholdsTheChart` no longer catches `misfiled-patient-is-no-dispute` | A new test catches it. |
| `TestCompletionOfARevocationCoversAPostdatedWorkstation` repeats the revocation itself | **Weaker for progress, and left** |
| The coordinator's fixture starts with a trusted map; two tests expect no initial confirmation; a test of ledgers uses a real backup | As strict |
| A random sequence of key commands that has revoked nobody ends with a revocation (7433e1b, after two such seeds) | As strict for safety. **Slightly weaker, and left:** it no longer shows that a drawn revocation succeeded. |
| Import's model expects `withheld` in a chart that a map vacates for a disputed one (3b19f20, after seed 4) | Justified, but it missed the rule's removal for complete exports. |
| Five tests of import confirm with `--confirm-identity`; ten mutations follow the code or have new tests | As strict, except two mutations that each disabled two checks |
| Five mutations of restore and three of revocations follow the code | As strict |

### The gateway and patches

| Test | Verdict |
|---|---|
| `TestHalfClosedConnectionIsAnswered` expects a write to be refused; `TestTokenFile` expects the valid lines to apply | As strict for the new rules |
| The mutation `patch-test-ignores-shift` | A coarser flaw, because the shifting code is gone. Its test is unchanged. |
| `TestRecentBaseOfAnEarlierChainIsKnown` has one write fewer; `TestSmallValueOnlyReadTransfersNoLargeValue` allows 8 KiB more | Looser, by exactly what the fixes need |
| `TestBlindWriterDoesNotStarveARequest` is an expected failure; `TestWaitingBlindWritesShareOneWrite` is deleted | **Weaker.** They required the shortcuts that lost a write in gateway6-1. |
| `TestQueueStateAndRepliesAreBounded`, `TestOneClientCannotFillTheQueue` and the mutation `write-queue-uses-the-whole-timeout` follow the new rules of the queues | As strict or stricter |

### The transport and the upgrades

| Test or checker | Verdict |
|---|---|
| The simulated firewalls; `TestLargeReadOnASlowLinkAsksFewMembersForTheValue`; `TestReadOnASlowLinkDownloadsFewCopies`; the tests of released data | Stricter |
| `TestListenerDelaysTheQueriesOfADominantRecord`, `TestCongestionRefusesLookupsButNoStore` | The same assertions. Their former triggers were edits-10 and history-6. |
| The simulated connection and queue | No check changed. The connection reports no upload progress, and no crash interrupts a ticket's renewal. |
| `TestContendingLargeValuesFinishOnSlowLinks` no longer catches its three mutations | **Weaker. Restored** (669ef29), and then judged as strict |
| `TestConcurrentSendersGetTheirOwnReplies` connects first | **Slightly weaker. Restored** (01977f7), and then judged as strict |
| `TestTransportShrinksItsWindowBehindAFullLink` allows a backlog of 0.75 s instead of 1 s (10689f7) | Stricter. 40 seeds give at most 0.59 s. |
| `TestLostProbeCostsNeitherATimeoutNorADial`, which is new, was narrowed by bf36c3d | **Narrower, and left** |
| `TestThreeLargeUpdatesOnSlowLinksFinishWithinAMinute` became an expected failure when its fix was undone | **Weaker.** It is KB19's test. A passing one bounds that time at 75 s. |
| The real-time fixture turns the congestion window off again | No assertion is weaker, but these tests cannot notice a false congestion. |
| `TestOutageIsNeverNotFound` expects exit code 4 instead of 5 | As strict. It now also requires that the put had no effect. |
| The tests of slow uploads model the kernel's retransmissions (371df1e) | As strict or stricter |
| `TestProbeServerReportsOnlyLaterAnswers` was deleted; a mock socket allowed a second `Close` | **Slightly weaker. Restored** |
| The new test and mutation of a liar's value beside a download now cover only values up to 128 KiB (bfcc03c) | **Weaker, and left.** The wider fix caused transport8-3. |
| Seven mutations and two fixtures of large transfers follow the code | As strict or stricter |

### Later changes

| Commit | Change | Verdict |
|---|---|---|
| 1af8167, 267bc13 | Import's model also checks vacated charts. One test expects its conflict earlier, and five mutations changed. | Not weaker (tools10). |
| fd8850e | The test of a full audit pipe was replaced, and another waits for a correction. | Stricter, and as strict (clients10). The first no longer covers corrections. |
| fd517ca | Two mutations of disk positions follow the code. | Stricter, and as strict (recovery9, core10) |
| bc6aca5 | The checker [counts an ignored server's copy toward a late result](bugs/late-store-completes-after-a-loss.md). | **Weaker** (recovery11): it requires no sync of that copy, and counts a server that any recovery has ignored. **Undone.** |
| The fix of simulator-21 | The checker [counts the second loss of a returned version](bugs/write-below-a-version-after-recover.md). It accepts more runs. | Accepted (core12): it excuses only losses that T6 allows, and its test bounds it on both sides. It does not check why the last copy vanished. |
| 0652835, 5654b78 | Two expected failures became passing tests. | Both are stricter (core12, recovery11). |
| e887d5f | A test of the shard's format replaced an expected failure that no refusal could pass. | Acceptable, but **narrower** (tools12): it runs no undo, and missed tools12-3. |
| 807e65f | An expected failure became a test of four cases. | Stricter (a reader of the manual) |
| d916f3a, 0183d19, 4912d0f, e5fa083 | A script replaces each one's failing seed. | As strict (the same reader). Each seed passes. |
| d6734d9 | The mutation `ledger-without-rows-is-not-stored`, which no test caught, removes more. | **Slightly weaker** (the same reader): nothing shows that the term for `ClientPatients` alone is needed. |
| 89f2c61, 3072420 | Two tests keep their steps and gain cases. | Stricter (core13) |
| 43dee3d, 04c52fa, 896651d, cdf434f, 3354d08 | Scripts replace failing seeds, and mutations follow the code. | As strict (core13) |
| f5d2189 | After seed 138388300 stalled, the progress check [counts an ignored server without records as a lost disk](bugs/run-stalls-with-all-servers-after-a-loss.md). That permits another `recover`, `settle`, and an early end of the check with q servers. | **Weaker for progress**, but justified by F6, and accepted (core13). The counts of 500 seeds are unchanged. |
| 4630050 | The expected failure of tools10-3 became a passing test. | As strict (the reader of the manual) |
| 6f07cad, eed8a6f, 8b0f4c2, 0c97ddd, 2a38f1f, 45a3cc0, aaa88df | Tests and mutations follow the fixes of `restore` and `recover`. | As strict, and aaa88df is stricter (recovery14). |
| a756454 | `TestProposalOnALostImportIsLeftForSettle` chooses its candidate by index, because `settle` now offers the deletion too. | **Slightly weaker**, but justified (recovery14) |
| e024993, 0c375a9, a1e5f18, b1284cb, 6ed4f02, 82cb6dd, 6ce0a5f, e41392b | Tests gain cases, and mutations follow the code. A silent server now blocks the list's compression. | As strict, and e41392b is stricter (tools15). |
| 2c582e1, e43cbcb, 8b978f6 | A test of disputes lost a step, a mutation removed more, and another was no longer caught. | **Slightly weaker** (tools15). **Restored** (8d300b8) |
| b149e9b, 205918e | Tests of the gateway share a helper, and gain a check. | As strict, and stricter (clients15) |
| 953d3f8 | The test of the charge for ETags no longer failed at half the charge. | **Weaker** (clients15). **Restored** (d0a7879) |
| a02c276 | Two mutations of revocation lists follow the code. | As strict (keys16). Three further mutations of that tester survive the related tests. |
| c7a2290, ad51837, 8d300b8 | Mutations follow the code, and two expected failures became passing tests. | As strict (bulk17) |
| fb5591d, 20dc01f | A test of `settle` gains an assertion. Half of a test became an expected failure when the fix of import14-1 was undone. | Stricter, and **weaker** in that half (bulk18) |

## Changes since release 0.4.0

A model-run reviewer, which had written none of the changes, compared the test names of 26edd99 with the present ones. It read the changed lines of every test function that remains,
and those of the checkers. No existing scenario file changed. For the deleted tests of identity, it read the author's mapping to their successors, the successors' runner and the histories of confirmations,
but not each deleted test. Every restored check passes, so none had hidden a bug. Nobody else has checked the restorations, which only add checks or narrow exemptions.

### Checkers

| Checker | Change | Verdict |
|---|---|---|
| History: a conditional write of unknown outcome (ce94f3f) | Its base counted as a read only if the write took effect. | **Too wide. Narrowed.** Ballots need that only for a base that never took effect. A base that a successful call has written or returned, or the absence, must again not be stale. A run with ballots, random faults and 76 unknown outcomes in 8,130 operations passes. The read may still end late, because such a base need not be stable yet. |
| Simulator: `ErrProtocolChanged` (51dc238) | It excused any conditional write or patch. | **Too wide. Narrowed** to a call of the old protocol after the activation. 300 seeds that activate ballots pass. |
| Simulator: histories and `requireRead` compare ETags | An empty ballot changes the version, but not its ETag. | As strict. An ETag has the value's digest, and stale reads are still judged by whole versions. |
| Simulator: deleted auxiliary registers | They are exempt from the checks of stale reads and exclusions. | Accepted. The exemption needs the map that deletes them, and never covers a record. |
| Simulator: `checkGap` and `checkDescent` skip a lost version | The invariants are new. | Accepted. They use the existing rule for writes that no correct server holds, and the history is still checked. |
| Simulator: `hasEnoughSources` also needs sources of terms | The administrator may run `recover` in more states. | **Weaker for progress**, and required: without terms a server gets no floor. |
| Simulator: an abandoned write or import counts as written if it is the base of an effective edit | A base can take effect without a read. | As strict. It adds only a write that was made. |
| Simulator: repeated requests and `ErrEntryEvicted` | The checks are new. Any eviction or generation of the record excuses the error, and a second effect of a request without one ETag. | **Wider than the manual, and left.** The manual excuses only the eviction of that request's entry. `checkDescent` covers each entry above the horizon within a generation. Across `settle` and `recover`, only scripts check request IDs. |
| The harness's crashing writer, and its "expected absent" | They use the product's Prepare, and the condition of `If-None-Match: *`. | As strict |
| 776 mutations that no seed caught | [Retired](retired-mutations.md), with their tests kept | **Weaker, by decision.** Nothing shows any longer that each of those tests fails without its rule. |
| Four new mutations of ballots (d590a08) | Only a named test must catch each. | **Weaker, and left.** The seeds are no evidence for those rules. |
| The race detector in CI | The tests of the audit log and of the gateway's limits had moved to packages that it omitted. | **Weaker. Restored** |

### Writes, repair and access

| Test | Change | Verdict |
|---|---|---|
| `TestSettleWritesNothingUnlessAWriteQuorumEnforcesTheSuspension` | Its member withholds the map, and nothing required the suspension to end. | **Weaker. Restored** as far as possible. Without a quorum the failed command cannot end the suspension, so its repetition must. |
| `TestRollingUpgradeIsLinearizable` (0316527) | One record may have its old value or its interrupted proposal. | Accepted. The old expectation was wrong, because agents complete such a write. No third value passes, and the old one must not return. |
| `TestUpgradeToBallotsIsLinearizable` (93b5044) | It failed when it was slow, and now has the same check. | The reviewer's own change, for the same reason. `TestReleasedRecordsAreEditedInBallots` had skipped that record, and now checks it too. |
| `TestStaleVersionMatchesNothingAfterRecover` (f00281d) | An HTTP write may get 504 instead of 412 after the recovery. | Accepted. The write now has an ID, and the recovery may have lost a copy of it. Reads, the Go client and the commands must still get a conflict, and the value and version must be unchanged. |
| `TestCrashedWriterWithoutATicketDelaysOthersBriefly` | It allows 150 ms, and its predecessor allowed 100 ms. | **Weaker**, and required: a turn is protected for 100 ms. |
| `TestWriterThatReachesFewMembersBlocksNoOther` | It allows a wait of 1.5 s, and at first allowed 3 s. | Stricter |
| `testCanceledProposalIsOnlyUnknown` (d2538be) | Its connection drops the rest of the value after the cancellation. | As strict. No assertion changed, and a Store that completes may rightly succeed. |
| Tests of servers without inspections or suspensions, and of staged revocation lists; the legacy servers of a third of the seeds (ecd3155) | Deleted with the code for programs before 0.4.0 | Accepted. Their counterparts with current servers remain. **The agent's wait of 2.2 s has lost its mutation.** |
| The durability tests of two releases | They run against 0.4.0. | As strict. The data of all four releases is still opened. |
| Three seeds of `TestKnownFailingSeeds` (abaf4ff) | They no longer reproduce. | Accepted. simulator-38 and simulator-39 each keep a scripted expected failure. |
| `TestRepeatedRefillsOfOneServerArePaced` | Replaced by tests with a busy and an idle agent | Accepted. [The rule](refill-priority.md) changed. |
| Tests of cutoffs and readmission | Replaced or reversed | Stricter: a revocation covers certificates of any date. |
| `TestRestartedServerRefusesARevokedAgent` | An ordinary test, under ballots | Stricter. **The bug remains until the activation, and that case has no expected failure.** |
| Tests that recreate a deleted record | They pass its version, and the zero version must conflict. | Stricter |
| `TestRepairScriptsPassWithBallots` | It repeats 196 scripts with ballots. | No script is weaker. **Thirteen scripts, and those that pause at the old proposer's steps, run only without ballots.** They need successors before that proposer is deleted. With ballots, twelve of them fail an assertion of their own, and none has a violation of the checker. The two that offer a dropped version to `settle` or `recover` end with the right version once that assertion is skipped. |

### Gateway and audit log

| Test | Change | Verdict |
|---|---|---|
| `TestAuditLogUnderRandomFaults` | It no longer checked that the entry of a write's outcome is synced before the response. | **Weaker. Restored**, with the same seeds. It now also checks that after a rename. |
| `TestBlockedAuditDiskBoundsTheValuesOfWaitingReads`, `TestLargeRequestsQueueAndSucceed` | Each took its bound from the code under test, so any limit passed. | **Weaker. The bounds are constants again**, of 181 and 197 MiB. They were 96 and 160 MiB, which [one shared limit](gateway-limits.md) rules out. The test of the total was an expected failure, and now passes. |
| `TestEntityTagsCountTowardTheConnectionLimit` | 1,900 filling uploads instead of 2,900 | As strict. The limit is lower, and the test keeps its own charge for an ETag. |
| The tests of the spool and of `copytruncate` | Deleted with both | Accepted. Their successors cover kills, archiving and 0.4.0's spool. A truncation of the open segment is now only reported. |
| `TestRetainedEntriesUseFreedSpaceOnce` | It counts entries instead of writes. | As strict. Each entry must be stored exactly once. |
| `TestSlowUploadsDoNotDelayALargeWrite` | It passes with its former 24 uploads. | As strict. KB29 stays open for more of them. |
| `TestHotRecordAcceptsEveryPutWithARequestID` | Its mock store batches. | Accepted, because `TestPlainWriterDoesNotStarveABurstOfPuts` uses a real cluster. |
| `TestCheckHealth`, and two tests of readiness | They expect read quorums. | Accepted. Both sides of the new threshold are checked. |
| The tests of overload, eviction and memory waits | They exhaust a class instead of a budget. | As strict |
| The expected failures of writes without an ID | Replaced by `TestWriteWithoutARequestIDIsRefused` | Accepted. The request is ambiguous, and is refused. |

### Import and backup

| Test | Change | Verdict |
|---|---|---|
| About 100 scripted tests of disputes and withheld resources, with five expected failures | Replaced by the histories in `testdata/bindings` | Accepted. Each history requires the exact conflicts and an exact dry run, and runs again with a kill at every write. Several cases now need a confirmation, which is the safer result. |
| `TestConfirmationRespectsKeepStored`, `TestEditedMedicationOfAnUndoneConfirmationIsAConflict` | No successor | Accepted. Import no longer keeps a resource for a later release. |
| The tests that replace a value which is no Bundle, and undo that | Replaced by `TestNoResolutionReplacesAValueThatIsNoBundle` | Stricter: the value is never replaced. |
| The operator's model | It predicts bindings. It skips the overlapping backup while an unbound chart has a client's Patient. | As strict on the final charts, but **slightly narrower** for restores |
| `TestKilledConfirmationCanBeUndoneAndAdmitsNoThirdPerson`, `TestNothingAfterAKilledSwapMixesTwoPersons` (8442ccc) | A complete export replaced the incremental one after each kill. | **Weaker. Restored.** A complete export can remove the entries that they look for. Import must refuse the incremental one, or keep the persons apart. |
| `TestChartNeverTakesAnAllergyOfAnotherPerson` | It writes the old list itself if restore refuses to. | As strict |
| `killAfterWrites` | Its import has one worker. | **Slightly narrower, and left.** Each kill is now reproducible. `TestKilledImportsBesideEditsLoseNothing` is unchanged. |
| `TestByzantineServersChangeNoCountOrBackup` | It no longer verified the backup's file. | **Weaker. Restored** |
| The helpers allow a gap between exports | Tests of other rules would be refused. | As strict. `coverage_test.go` tests the refusal. |
| The expected failures of KB13 and KB14, and half of `TestDeletionOverridesNoResourceThatWasUpdatedAfterItsDownload` | The same inputs must be refused. | Accepted. The inputs are ambiguous. |

The open bug gateway5-1 has **no expected failure**. Its test became a test of ballots, although the bug remains until the activation.

### The testers' scripts

These scripts are not in the repository. Copies of them were adapted to the fixes. With all adaptations merged, the 24 scripts for 0.4.0's faults passed at 04de0af, on clusters without ballots.

| Script | Change | Verdict |
|---|---|---|
| Most scripts of import and of the gateway | They pass `--allow-gap` or `--since`, send a request ID, or match the new reasons. | Required. Unadapted scripts can pass only because their second import is refused. |
| `readme-record-blocks-import` | Not adapted | **It could not fail**, because it searched for the reason `not-a-bundle`. It also ends early, because the README no longer has that example. The reviewer's copy requires the added entry if the example returns. |
| `removed-site-keeps-access`, `restart-repeats-rotated-audit-entries` | The write must be refused, and the log must have exactly 100 entries. | Stricter |
| `expired-https-certificate-is-ready` | The caller also trusts the first certificate. | As strict. An expired certificate still fails its handshake. |
| Four scripts of restores, and two of identity | They follow the suspension, the confirmation and the refusal to replace a value. | Accepted. Their final checks are unchanged. |
| Import's fuzzer | It exempts the charts of a blocked patient, in about 15% of its checks, and that patient's missing entries. | **Weaker, and left.** It does not require that a blocked chart stays unchanged. The operator's model does, but not through the commands. |

### Changes before release 0.5.0

A further model-run reviewer, which had written none of them, read these changes. It also read every removed line of the simulator and of the gateway's tests since 32584e2c.
Nobody else has checked its two restorations.

| Test or checker | Change | Verdict |
|---|---|---|
| `checkEvictedOutcomes` (59c231ae) | After failing seeds, an applied request needed only to be the base of any Store, even of one that never took effect. | **Weaker. Restored.** The first check was wrong. In seed 40, the request's Store reaches three members, an unconditional write takes it as an unstable base and evicts its entry, and that write succeeds. A chain of Stores must now lead from the request to a version that took effect, and from a replaced request none may. That explains all ten failures among the first 576 seeds of `--ballots from-start --small-tables`, and 3,000 seeds have no such violation. **Seed 1709 stalls**, with either check. |
| Simulator: small tables (f35db848) | A success without an ETag stays open in the history, and a full table may refuse. | Accepted. Both apply only to the new option or are judged by the check above. The excuse for a second effect is narrower than before. |
| Simulator: abbreviated tables (59c231ae) | The checker expands them. | As strict. A table that it cannot expand is malformed. |
| `requireRecordCount` (2af3d2f1) | It waits while the missing records are listed as undecided. | Accepted. A server abstains on those, as the manual says. A surplus or an unlisted gap still fails at once, and the count must become exact. |
| `TestConcurrentSettlementsKeepTheOrderOfETags` (2af3d2f1) | A script replaces the expected failure of a seed. | As strict |
| `TestChangeReplacesFullDisksFirst` (d458848e) | It tests the server's partitions instead of the list of servers. | As strict. A transition lists a server that has left every group. |
| The binding model (80bb244b, 130366c8) | Its operator confirms nobody beside an omitted patient, and an omitted patient does not count as described. | Accepted. Both follow the operator's stated rule, and no check changed. |
| The tests of evicted requests (1798d469, 3cd472e5) | An expected failure became a test of the outcome, and the stored bytes changed. | Stricter. That format was unreleased. |
| Ballots by default (fd11d577) | Most tests of clusters now have ballots. | Stricter for those. **Eight tests, and the fixture of `internal/server`, were pinned to the old protocol,** and need successors when it is deleted. With ballots, anti-entropy must complete a write with five holders instead of four, which is its rule. |
| `requireValueOrOpenProposal` (93b5044a) | Two more tests use it. | Accepted for the upgrade, and stricter for the test that had skipped the record |
| The transport's race tests (a12dbd26) | They no longer share their cores. | As strict. No assertion changed, but one test of them depends on an idle machine. |
| Four model tests of import (95924c8d) | They run only without the race detector. | **Weaker for data races, and left,** because they take minutes under the detector. The other tests of their package still run under it. |
| `TestAntiEntropyPacesEachServerAndReportsItsBacklog` (8078ba4a) | It allowed 10% more than the rate's limit. | **Weaker. Restored.** The test had counted the copies from before its interval. |
| Simulator: agents, heartbeats, large changes, reads without values (954d61d0, a52fe91f, 18339d08) | Up to four agents, liars that invent agents, and two options | Stricter. A lying new server is now excused during a transition too, as it was outside one. |
| Simulator: steady writers (e826e043, 84f0b8cd) | Added to every seed with ballots, and made an option when they found a stall | Stricter than before both. The stall is simulator-41. **No test runs seeds with that option.** |
| The harness's liars (24f4fac9) | They lie before their first activation. | Stricter |
| The gateway's limits (da2d9f8c, 18339d08, 97ec06c6, af8fbc80) | Reservations name a token, the tests' total grows by the 8 MiB of a new class, and two tests moved. | As strict. The shared part is the same. |

### Changes around and after release 0.5.0

A further model-run reviewer, which had written none of them, read these changes, up to 1e512699. It did not review the deletion of the old protocol, or the tests of sketches, commands and the replay.
Nobody else has checked its two additions.

| Test or checker | Change | Verdict |
|---|---|---|
| `TestSourceThatLosesItsDiskDuringACatchUpExcludesNothing` (91f88190) | It refuses FetchBatch, so that the agent still reads the record. | As strict. It still fails under `incomplete-member-is-a-source`. |
| The counts of copies in the tests of agents and of the refill budget; `TestSettleWithAStoppedClockCountsNoLostCopy` (91f88190) | They count or refuse each copy of a batch too. | As strict |
| The removal's scripts (70af7d6c) | The reader learns the inspections first, and two tests are new. | Stricter |
| `TestWritersWithOneFrozenClockGetDistinctVersions` (02a95850) | 200 writers may have 20 counters, where the lowest two had to be equal. | Stricter as a premise. The check of distinct versions is unchanged. |
| `TestWriteIgnoresInflatedCounters` (c34f3878) | A tick precedes the result. | **Weaker. Restored.** The new wait alone could have kept the Query from ending with six replies, so a tick now precedes that check too. |
| `TestOnlyMembersThatPromisedTheBallotExclude` (c34f3878) | The same | As strict. It still fails under `unpromised-page-excludes`. |
| The plan's windows (c34f3878, bf5d9a8c) | Other exact values, and two further cases | They follow the new design, and no tolerance is wider. A plan affects no result. |
| `TestSharedBallotExcludesEveryHigherCounter` (95965339); the nonces of fragments (c88546ab); the names in mutations (2e840b6b) | Further cases | Stricter |
| `TestFlatStoreKeepsTheInspectionsOfItsStart` (72f25592) | The peers learn the inspection from replies, and no longer from the test. | Accepted by reading; the assertion is unchanged. **No mutation names it.** |
| `FuzzOpen` (568a6674) | It compares no bytes if the plaintext is sealed compressed. | **Weaker. Restored** as far as it can be: every plaintext must survive another Seal and Open, and a seed is compressible. |
| The entries of the patch benchmarks (568a6674) | Random text instead of one letter | As strict. It keeps their stored sizes. |
| `GrownValueIsReadOnlyWithMemory` (06bf6716) | Its two cases have a fixed order. | As strict. The later checks need the large value, so the other order was the test's own bug. |
| The import's models and `undoRun` (eaeff79a, f1dfd670) | Their operators declare every chart reviewed. | Accepted. That keeps the moves that the models covered. **Only the histories test the new refusal.** The histories also check for empty lists after every write, which is stricter. |
| A history of first claims (9b49fea9) | A confirmation is refused until the former patient is unbound. | Stricter. It ends in the same state. |
| `TestAntiEntropyPacesEachServerAndReportsItsBacklog` (945ea40d) | The earlier reviewer's restoration | Confirmed: the limit is exact, and the count covers only the interval. |
| `checkEvictedOutcomes` (945ea40d) | The earlier reviewer's other restoration | Confirmed: a request counts as applied only if a chain of Stores leads from its value to one that has taken effect. |
| Other changed lines in the tests of the transports, the queue, the collector, history and erasure | Renamed fields, new parameters and messages | As strict |

### The last changes before release 0.6.0

The model-run tester of [the final check](independent-check-0.6-final.md), which wrote none of these, read their diffs. A verdict rests on reading unless it names a run.

| Test or checker | Change | Verdict |
|---|---|---|
| `TestStolenWorkstationIsListedAndReverted` (409eed89, 534a0b53, cde44df9) | It first expected one more row, then not, and now ignores a read of each of two blindly written keys. | **Weaker** than at b950e432, by those two rows, and loosened after it had failed. The manual allows them, so the exact list was the test's own error. It no longer fails if every Query is journaled as a read. The rest is exact. |
| The product's part of 534a0b53 | No Query was journaled, to make that test stable. | **It weakened the audit, and the test still failed.** A Query can fetch the value. 06086bf5 has reverted it, and added a test of which requests count as reads. |
| `FuzzOpen` (8aafa8a8) | The earlier reviewer's restoration | Confirmed, but **slightly weaker** than before 568a6674: two encodings of one compressible plaintext would pass. Short inputs still get the comparison of bytes. |
| `TestWriteIgnoresInflatedCounters` (8aafa8a8) | The earlier reviewer's other restoration | Confirmed as strict: six replies and a tick give no result, and seven give counter 1. It no longer shows that the seventh reply suffices without a wait, which c34f3878 changed on purpose. |
| `TestWindowsFollowTheRouteAndNotAPastCongestion` (c34f3878, bf5d9a8c) | A constant of 5 ms was renamed. A route that is 10 ms longer shortens the window by 4.5 to 5.5 ms instead of 9 to 11. | As strict. The product now subtracts half a round trip, and the tolerance is 10% as before. |
| `startServerMaintenance` (94a6d876) | It skips stopped servers. | As strict. Its only earlier user stops no server. |
| `scenarios/fault-onset.toml` (054faf71) | It measures the peak and offers 70% of it. The pause lasts 2 s instead of 3, and the run 9 s instead of 15. `max_onset_ratio` is new. | Stricter, because it had no limit, and only a fault's first second counts. The baseline is now 3 s of the same run, so a noisy baseline raises the limit. |
| `TestLostProbeCostsNeitherATimeoutNorADial` (900fd87a) | It allows 1 s instead of 0.9 s under ballots. | **Weaker. Restored** to 0.9 s by 997fbb10, which fixed the product (slow-link-3). The script is still the narrower one of bf36c3d. |
| `TestKilledConfirmationCanBeUndoneAndAdmitsNoThirdPerson`, `TestNothingAfterAKilledSwapMixesTwoPersons` (67327991) | Three imports after a killed confirmation dismiss the unfinished run, and one may be refused. | As strict. The three must still succeed, and the checks of the charts are unchanged. `TestInterruptedBindingChangeAdmitsOnlyItsRepetitionOrUndo` requires the new refusal. |
| The binding models (67327991) | Steps moved into functions. Five seeds are no longer expected failures. | Stricter. The draws and the oracle are the same, and a new model adds interruptions. |
| `TestWrittenReferencesAreServedAsSent` (f790f078) | Its new references to Medications moved to a test that requires their refusal. | As strict. Accepting them was fhir-1. |
| The scenarios of `returned_disks_test.go` (2b427364) | Replacements that "serve" now get a floor that one witness knows, instead of only an Activate. | As strict. A directory without a floor accepts no write, so the former set-up could lose none. The assertions are the same, and core4-3's test must now pass, also with a restarted agent. |
| `TestEveryTransitionKeepsTheInvariants` (2b427364) | Two invariants exempt the event Reinstated. | **Weaker by that event**, as the new design requires. A new invariant confines it to a source whose latest event was the mark of a replaced directory. Whether an agent may send it rests on seven new mutations. |
| `TestSettleByIDEndsAForgeryBesideASilentMember` (6fffc36e) | This expected failure was replaced by two passing tests. | Accepted. It demanded a deletion by ID alone beside a silent member, which promise T4 forbids. With the key, the same script must succeed within the progress limit. **By ID alone the record still stays unavailable.** |
| `TestRecoveryFinishesInTwoMinutesDespiteOneSlowLiar` (6fffc36e) | It is no longer an expected failure. | Stricter, with the same script and limit |
| The simulator's `checkHistory` (f67ddc36) | A third search runs before the full one. | As strict. It only prunes legal steps of the same specification, so each order that it accepts is a linearization. |
| `TestIncompleteReplyBehindAnUploadMovesToTLS` (42000e0c) | This expected failure of transport9-1 was deleted. | Accepted. It never passed, and it required one rejected remedy. `TestReadsBesideAnUploadKeepTheDownlinkQueueShort` checks the traced cause. **No test in CI checks that the uploads finish**; only the author's runs on a real link show that. |
| The writes of slow-link-1 (450b49ee) | They are no longer an expected failure. | Stricter, with the same limits |
| `TestRefillYieldsToClientsAtASharedBottleneck` (0bd15fa2) | It times the read itself, instead of a wait that polls every 100 ms. A median and a second bottleneck are new. | Stricter. The limit of 100 ms is the same, and the former expected failure could never have passed. `measureRefill` no longer counts batches without a copy, so it does not bound those probes. |
| `TestWindowKeepsTheQueueOfASlowDiskShort` (0bd15fa2) | The test and its constant were renamed. | As strict. The constant is still 500 ms. |
| The simulator's `listOperations` (f4c89ff6) | It keeps an unfinished write from which a version that took effect descends. | **It accepts more histories**, and rightly: the promises let such a write take effect. The exception needs an evicted table and a recorded descent, and its test has a case that must fail. |
| The mutation `bulk-copy-settles-for-lying-listings` (d62df5c7) | It names a new test. | As strict. The former test is unchanged. |
| The binding models and `TestNothingAfterAKilledSwapMixesTwoPersons` (cfa4ae77) | A restore may be refused while a change of bindings is unfinished. | Accepted. The checks of the charts are unchanged, refused restores do not count as coverage, and a new seed requires the refusal. **Slightly weaker:** nothing checks that a refusal was due. The models draw only `--overwrite`, so **they do not test the plain restore that stays allowed at that moment.** |
| The renewal in `test/fhir-clients` (cfa4ae77) | The copy with a reference must be refused, and the renewal contains its drug. | As strict for today's API. It no longer shows that import keeps a Medication which only a client's entry references. |

## Changes since release 0.6.0

A model-run second reader, which wrote none of these changes, read the removed and changed lines of the tests, the harness and `.ci/run` from cde44df9 to 54cdb2af.
No existing scenario file changed. A verdict rests on reading unless it names a run. [A later reader](#restorations-of-listed-43-to-listed-48) has confirmed its restorations, and made most of the tests that it left weaker strict again.

### The simulator and the write protocol

| Test or checker | Change | Verdict |
|---|---|---|
| `selectRecoveredAttempts` (checker-1) | After any `recover`, an earlier attempt of an unfinished blind write could take effect. | **Too wide. Narrowed.** It also excused an attempt that had taken effect before the recovery, or was sealed after it, and it had no test. `TestOnlyARecoveryExplainsAnEarlierAttemptOfAWrite` rejects both. At f6e8a327, seed 610231150 fails without the narrowed rule and passes with it. The 2,000 seeds of CI pass. |
| `TestSeedsOfOpenBugs` | Deleted, because longer replies give its four seeds other runs | Accepted. At f6e8a327 all four fail, and both of simulator-42 pass with the change in `prepare_ballot.go` alone. The fix of checker-2 was not replayed at its old run, but the checker has lost its excuse for clocks. All four pass today, which proves little. **No seed guards simulator-42**; `TestLateAttemptAlignsThePromisesWithoutALongerWait` checks its cause. |
| `TestNewDisksThatAnAgentHasNotSeenServeAreNotOld` | The refilling agent records positions, and ran 4 s longer. | **Weaker, and partly restored.** The test passes without the 4 s, which are gone. Its former script fails with a timeout: disks that an agent of release 0.6.0 has refilled stay inactive if all servers restart before a current agent polls them. That is [a cost of shared positions](shared-positions.md#what-it-costs), and no test shows it. |
| `TestOldDisksWithoutSavedPositionsServeNoOldValue` | This expected failure runs 20 s before its assertion. | As strict for its symptom, which the checker reports throughout. Once KB9 is fixed, the wait should go, because service during it would not fail the last assertion. |
| `mayForgetRequests`; the order of failed patches, confirmed values and valid tables | One excuse is gone, and three checks are new. | Stricter |
| The workload and the liars | Some seeds keep values, repeat patches or page without end. Clocks differ by years, agents lose their positions, and liars replay tables. | Stricter, except that these replace other draws: in an eighth of the seeds the workload's ordinary Updates change no value, and in a sixteenth the liars' Prepare replies are endless pages. |
| `TestFloorWaitsForMembersThatHaveKeptTheirTerms`; `TestRestartedServerIsNoSourceBeforeItsDiskIsChecked` | Every server is checked; no saved position is needed. | Stricter |
| The two scripts of snapshots, and the daemon's tests of positions | They use the new entry type. | As strict. The released file's bytes are still compared. |
| Four mutations | They quote the new source. | As strict. `mutate` catches each, and also `floor-needs-no-witness`. |
| `TestPatchesOfABatchApplyInOrderOfTheirTimes` | Replaced by `TestFailedPatchPrecedesThoseThatBeganLater` | Stricter. The order by clients' clocks was the bug, and the successor has opposing clocks and two liars. |
| The engine's mock server, and `TestOnlyOverBSlowMembersLimitAClient` | Replies report a backlog. | Accepted, with the same limits. Delay alone no longer limits a client, and `TestLongerRouteFailsNoCall` checks that. |

### Import, restore and erasure

| Test or model | Change | Verdict |
|---|---|---|
| The operator's model: `followsRemovedPatient` | A new conflict is allowed beside one about the removal of that chart's Patient. | **An exception, and accepted.** It needs that detail and that other conflict, and the charts are still compared after the resolution. It applied 10 times in 300 seeds. The model does not require the conflict; `TestEditedPatientNeverOutlastsItsAllergiesUnmarked` checks the mark. |
| The operator's model: `editedMedications` | An edit of a prescription whose Medication changes is a conflict, whose resolution gets the prescription's line. | Accepted. The former expectation was s1client-2. **The model does not test that resolution without an export.** |
| The operator's model: `vacateClaimedCharts` | The operator unbinds patients before a swap. | Accepted, because import refuses a swap in one command. **Slightly weaker:** any conflict of the unbinding in a vacated chart is resolved without a check that it was due. |
| The operator's model: `restoreOverlappingBackup` | After seed 300050 had failed, it skips the backup if an unbound patient maps to a vacated chart. | **Weaker, and left.** That skipped 2 of 93 backups in 300 seeds, and also applies long after the unbinding. The model's export does not start again as the real one does, which `TestExportStartsAgainIfAChartChangesItsPerson` checks for one sequence. |
| `runAfterDryRun` | Any command could report the removal and addition of one entry. | **Too wide. Narrowed** to the one test that leaves a killed unbinding. The histories pass without it. |
| `TestRestoreDuringAKilledSwapMixesNoPersons` | No seed had to reach an overlapping restore. | **Weaker. Restored** with four further seeds. The new fixed case stays. |
| The histories of swaps, `TestNothingAfterAKilledSwapMixesTwoPersons`, `TestMarkFollowsItsPatientThroughSwaps`, and the dry run of a swap | An unbinding precedes the swap, or the patients move to free charts. | As strict. A history requires the new refusal, and each write of both commands is still a point of a kill. |
| `patientRequest` | Every test that used it allowed an unknown patient. | **Too wide. Narrowed** to `TestErasureDuringARestoreMustBeRepeated`. |
| `TestRestoreMixesNoPersonsAfterTheLossOfAllEvidence` | It is no longer an expected failure. | Stricter, with the same script |
| `resolveReference` | It ignores a reference's version. | **Weaker, and left.** FHIR would then compare that version with `meta.versionId`, which the test's Medication lacks. `TestVersionedReferenceGetsNoOtherVersion` covers Medications that have one. |
| `TestUndoRevertsAMedicationInTheListsOfLaterRuns`; the marks on withheld lists; the counts in `TestRestoreIntoAnotherCluster` | They expect a conflict, a mark, and one more stored record. | As strict. The new values are exact, and the final entries are the same. |
| Three tests beside the command lock | They ignore or put back its record. | Accepted. Two of them now stand for a command of an earlier release. |
| Given names, `--base-url`, `--no-erasure-log`, a Goal's note and a history's `Since` | The inputs meet new preconditions. | As strict. No expectation changed. |

### The gateway, history and CI

| Test | Change | Verdict |
|---|---|---|
| `TestCloseDoesNotWaitForTheHandshakeOfAPausedServer` | A new test overwrote it by mistake (f0307229). | **Lost, and restored** by its author (91ca003d). Every other deleted test has a successor or a verdict. |
| `internal/corelock`; the timeouts in `.ci/run` | Packages with real-time loads run alone, with one parallel test for four cores. A package gets 40 minutes instead of 30, and 30 instead of 15 under the race detector. | Accepted. No test's limit, rate or seed changed, results are no longer cached, and more packages run under the detector. **It removes the contention under which KB41 showed, and fixes none of those failures.** |
| `TestStolenWorkstationIsListedAndReverted` | The allowance for blind writes is gone. | Stricter, and exact again. Three runs of three passed on four busy cores. |
| `TestEveryRequestThatCanReturnAValueIsARead` | A Query counts only if its reply has a value, and a Fetch only if it asks for one. | Accepted. A server sends no value for `ValueNone`, so each disclosed value is still journaled. A Query that finds a record absent is not. |
| `TestHistoryWithholdsAnEditedEntryOfAPatientWhoHasLeftTheChart` | It is no longer an expected failure. | Stricter, with the same script. A new expected failure has the rest of s1erase-6. |
| `TestHistoryHasEveryAcknowledgedWriteOrNamesTheGap` | It compares 8 bytes of the forged digest. | Stricter. The whole digest could no longer have matched. |
| `TestConcurrentFHIRCreates`; `TestWatchRefusesAnAmbiguousRequest`; the bytes after an update | Equal creates are one, "replaced" is a valid ETag, and the Bundle has an extension. | As strict for today's API. Eight distinct keys must give eight resources. |
| `TestChartHasOnePatient`; `FuzzCreatedResourceIsServedAsSent`; the repeated write's version | A successor with more cases, and two exact comparisons | Stricter |
| The archive's fixtures; `TestCursorDropsOnlyWholeExpiredFrames`; `TestRemovedSiteLosesAccess` | New facts, hooks and parameters; a message that also counts expired certificates | As strict |
| The commit of release 0.5.0 | 24b5981d instead of 0a242f6a | Accepted. It is the commit that release 0.6.0 names. The other is not in the repository, so the two were not compared. |
| The test of the released list of erasures (d16da230) | It checks the list's entries, and no longer restores a backup first. | **Narrower** than its first form. It does not show that an erasure by release 0.6.0 outlasts a restore. |
| A tester's script of FHIR load, which is not in the repository | After one failure it attributes audit entries by gateway and port. | **Not confirmed.** The explanation is plausible, but the failing run's logs are gone. |

### Earlier changes that had no verdict

| ID | Verdict |
|---|---|
| 0.6 listed-43 | The change of `fault-onset` is [reviewed above](#the-last-changes-before-release-060), and 054faf71 only added limits to the two overload scenarios. None was run here, so **the missed limit of `overload-queue` stands.** |
| 0.6 listed-44 | Closed. [The cause is fixed](bugs/audit-lists-blind-writes-as-reads.md), and the test is exact. |
| 0.6 listed-45 | Accepted. The two cases of `revert` now expect a conflict, which overwrites nothing. The archive's test erases more values, but calls the database instead of `Archive.Erase`. The five seeds must pass again. The moves of the 0.5.0 commit changed only import and its pages. |
| 0.6 listed-46 | `register/write_test.go` is as strict: the maximum counter's test moved to the proposer, and `IsSuperseded` went with its test. The upgrade's tests still check the history through both steps. They are **narrower**: no server is killed around `finish-upgrade`, only a missing write quorum must refuse it, a program of 0.4.0 may fail with any "unavailable", and no rolling upgrade starts at 0.6.0. 8aafa8a8 is confirmed above. The 36 deleted files test the old protocol. Their checks of turns, fairness, slow changes and distant patches have successors, matched by name only, and every listed repair script still exists. **The limit of 250 ms on a batch has lost its test.** |
| 0.6 listed-47 | `TestWriteWithoutAnEntryExplainsNoReadBeforeItsCall` now tests `calledAt`. **The other allowances remain** as their rows describe them. |
| 0.6 listed-48 | slow-link-1 and slow-link-3 pass at their original limits. slow-link-2 now has a passing limit of 15 s for a read without a deadline, which takes 13.1 to 13.3 s. `TestSettleWaitsForACommitThatItsFetchOvertakes` shows only that `settle` succeeds while Commits are held for 100 ms. |

## Restorations of listed-43 to listed-48

A further model-run reader, which wrote none of the tests concerned, tried the strict form of each test that the sections above leave weaker. These rows replace those verdicts. [Another reader](#earlier-changes-that-nobody-had-read) has confirmed the restorations.

### Strict again

| Test or checker | Now | Evidence |
|---|---|---|
| Kills around `finish-upgrade` (listed-46) | In `TestUpgradeFinishesWhileServersAreKilled`, one server is killed and restarted before the command, one misses it, and two are killed after it. The rolling upgrade again restarts one server under load before it kills another. | Both pass. |
| The error of a program of 0.4.0 (listed-46) | It must name the older release. "wrong map" can no longer occur, because the handshake fails first. | It passes. |
| The limit of 250 ms on a batch (listed-46) | `TestBatchTakesNoPatchAfter250Milliseconds` is back, on a simulated clock. | Exactly three patches of 100 ms, as before |
| `ErrEntryEvicted` (listed-47) | It needs a horizon above the lowest position that the call has seen or expects, or a generation and a caller's ID. Any eviction or generation had excused it. | 2,000 seeds with small tables pass, with 4,068 such errors. A first form omitted a member's stale invitation, and wrongly rejected seed 311. |
| The `settle` after a needless `recover` (8668b7e2, listed-47) | The allowance is gone. | The seeds of CI pass. **The strict form fails in a script**, `TestLiarsDisputeNoRecordInANeedlessRecovery`, which is an expected failure of KB30. |
| Reviewed charts in the models (listed-47) | The operator's model declares only those that a client has edited. The binding models declare none before a `KeepStored`, except in the undo of an interrupted run. | The seeds of CI pass, so no refusal there is needless. |
| `TestSettleWaitsForACommitThatItsFetchOvertakes` (listed-48) | [It checks every undecided server's committed version](bugs/tests-of-slow-links-and-settle-checked-too-little.md). | It passes, also without any Commit. |
| `TestNewDisksThatAnAgentHasNotSeenServeAreNotOld` | It has the script of release 0.6.0. | It passes since the fix of unpolled-refill. |
| `restoreOverlappingBackup` | No backup is skipped for a vacated chart. The backup starts again if the ledgers record a change of person, as a real export does. That must not happen without a vacated chart. | Seed 300050 passes, and so do 0 to 199, except 64 (below). |
| `vacateClaimedCharts` | Each conflict must be about an edited entry, that entry's Medication, or a list beside a removed Patient. | The same seeds |
| `resolveReference` | It keeps the version, which must equal the Medication's `meta.versionId`. | It passes. |
| The released list of erasures | It must again outlast the restore of that release's backup, and both erased keys must stay absent. | It passes. |

### Different for a reason

| Test or checker | Why its former form is wrong today |
|---|---|
| `TestCrashedWriterWithoutATicketDelaysOthersBriefly` (listed-47) | The limit fell from 150 to 120 ms. 100 ms is impossible: members protect a turn for that long, and the next write's round trips follow. It fails at 110 ms. |
| `hasEnoughSources` needs sources of terms (listed-47) | Without them no server can get a safe floor, so `recover` is the only way forward. |
| The refusals of `finish-upgrade` (listed-46) | This release cannot talk to a server of 0.4.0, and has no old protocol that must go on. So it requires only a write quorum, as the runbook says. |
| The two cases of `revert` (listed-45) | They expect a conflict, which overwrites nothing. |

### Still weaker

None of listed-43 to listed-48 is. `fault-onset` and `overload-queue` (listed-43) are as strict as before, but [miss their limits in some runs](bugs/overload-scenarios-miss-their-limits.md).

Three entries have left this section:

- Import's fuzzer (listed-47) was a tester's script outside the repository, and the form that exempted blocked charts was not kept. `TestImportChangesNoEntryOfABlockedChart` now makes the omitted check through the commands, beside two liars.
  After a rename or a changed map, an incremental and a complete export must leave the entries of the bound and the claimed chart byte for byte, mark exactly the bound chart's lists apart from its `Patient`, and update another patient.
  The sequences are fixed. Random ones have only the operator's model, which compares the entries and not the marks.
- slow-link-2 (listed-48) is fixed, and its test passes at the original limit of 9 s.
- `killAfterWrites` (listed-47) runs in CI with one worker and, in `TestImportsWithSeveralWorkersAreKilledAtEveryWrite`, with up to 16.
  Every schedule leaves a state that a real kill can leave, and no assertion depends on the order of the workers' writes. So a failure is a bug, although it may not repeat.

### The previous reader's restorations (49ee7627, abb6e3c3)

All six are confirmed by reading: `selectRecoveredAttempts`, the removed wait of 4 s, `runAfterDryRun`, the seeds of the killed swap, `patientRequest`, and the test of `calledAt`. Each only narrows an allowance or adds a check.
The limit of 15 s for slow-link-2 also holds for a read that never ends, because its wait of a minute then counts.

## Changes from d8e55802 to 3a4e3670

The same reader read the removed and changed lines of the tests, the harness and the scenarios, and the lines added to existing tests. No scenario file changed. A verdict rests on reading unless it names a run.

### The simulator and the protocol

| Test or checker | Change | Verdict |
|---|---|---|
| `checkDescent`: times | It ignores an entry's time, which writers now shift. An unanchored entry that leaves must be among the evicted requests. | Stricter on what a repetition needs |
| `checkDescent`: finished calls | An anchored entry may vanish if the product lists its call as finished. | **Too wide. Narrowed.** It believed the code under test. An ID that was announced, or that has copies, is no longer excused. |
| `checkHistory` | A fourth search orders the conflicts of each condition. | As strict. It only prunes legal steps of the same specification, and no budget changed. |
| `copyAheadAndLoseAWrite` | The lagging servers also miss the Commit. | Accepted. With it, `recover` now rightly drops nothing, and the four tests need a dropped version. `TestRecoveryLeavesARecordWithMissedWritesUndecided` has the former schedule. |
| `TestVersionThatIsPendingOnEveryMemberIsCommitted` (3608b307) | After a failure, the sweep need only reach a write quorum, and anti-entropy the rest. | Right for a slow member, but **nothing required any longer that the sweep reaches all prompt ones. Restored** as `TestSweepAloneCommitsAVersionThatIsPendingOnEveryMember`. Without the sweep that test fails, and the changed one had not passed after about 90 s. |
| `waitForHandovers` in both rolling upgrades (c17f4811) | After 3 s of a wait, the workers with Update, Patch and Put pause until the handover. | **The workload is lighter on a busy machine, and left.** A PutIf behind another write rightly gets a conflict, and no promise says that it ever wins. The history's check, the handovers and the timeouts are the same. |
| `recoverFromCopies` (57709d13) | `recover` may be repeated once for each disk that an agent has marked, instead of once. | Accepted, and **slightly weaker**. A second repetition needs two marks in the servers' logs, and the last run must succeed. |
| `TestReconcileFindsAMapThatOnlyANewServerHas` (e362f637) | The agents are stopped while the two maps are sent. | As strict. An agent could spread the map that the test's premise confines to one server. |
| `TestResumedChangeRevokesTheSiteThatItHasDropped` (c44503ec) | It is an expected failure, because its fix was undone. | Accepted. The bug, resumed-removal, is open again and in the README. |
| `TestAgentWaitsForTheTableOfAServerThatAnswers` | Read errors replace a refused request. | Accepted. It was an expected failure, and a refused connection is a silent server. **That case is part of KB9.** |
| `TestUndoFromAnotherDirectoryDeletesTheCopies` | The copy is on a server of the map. | Accepted. The former expected failure demanded a map that would have deleted nothing. **A copy on a server outside every map is not tested.** |
| `TestGroupWithoutAWriteQuorumDropsItsStoppedMembers` | The revoked servers are killed, and named with `--stopped`. | Accepted. It was an expected failure, and the command now needs that statement. |
| `TestUnadmittedAgentMarksAnOldDiskButGetsNoRecords` | The agent relays endorsements of emptied servers. | As strict. A mark without any was listed-13. |
| `TestStatusFailsWhenALaterPositionShowsThatActiveDisksAreOld` | It restarts the agent first, and requires the cause in the output. | Accepted. It was an expected failure. It does not check `status` before that restart. |
| `TestTagExpiresAlthoughItsEntryStays` | The expiry is 14 s later. | Accepted. The lower bound, which is the promise, is the same. |
| The seeds' workload, liars and clocks; four mutations | Failed writes, forged uptimes, new requests; two mutations quote or catch differently. | Stricter |
| The expected failures of lossy-editors, s1core-2, s1disk-2, s1disk-3, s1access-8, listed-12, listed-13, listed-15 and a step of server clocks | They are ordinary tests, or have successors. | Stricter, with the same limits |

### Import, restore and erasure

| Test or model | Change | Verdict |
|---|---|---|
| `checkOnePerson` | Every caller excused a list with an incomplete mark. | **Too wide. Narrowed** to the one test that needs it. The other three pass without it. |
| `TestErasureDestroysAnEditedEntryInTheFormerChart` | An erasure now precedes the entry's removal. | **The former order was lost. Restored** as `TestErasureDestroysAnEditedEntryThatHasLeftTheFormerChart`, which passes. |
| `TestResolutionOfAMedicationReachesEveryList`; `TestMedicationOfAClientsEntryGetsItsNewIngredient` | They expect pinned copies. | The former pairs were wrong. **The check of the second list and the two undos were dropped without need. Restored.** |
| `TestErasureThatIsKilledAtAnyWriteCanBeRepeated` | 18 patients instead of 16 | As strict. Each point of a kill uses one, and an erasure has one more write. |
| `TestNoSequenceOfFaultsGivesAWrongChart` | After seed 6104564, its client puts no Patient into a chart to which a killed import's write is in flight. | Accepted. No check guards a plain put. **That late write can still land beside such a Patient, and no test shows it.** |
| `TestNoInterleavingMixesTwoPersons`; the model of drugs | Steps moved into methods, and a second mode | As strict, with the same draws |
| The expected failures of s1fhir-1, -3, -4, -9 and -11, s1erase-4 and -5, s1chart-1 and -5, restore-2, restore-17, listed-2, listed-10 and s1client-merge | They are ordinary tests, or cover what remains. | Stricter. restore-17 now expects marked lists, because no restore of a mixed backup is complete. |
| A chart that changed its person during the export | Its lists are marked and empty, instead of absent. | Stricter |
| `--allow-gap`, `--complete`, manifests, namesakes and confirmations in set-ups; `--empty-type Immunization` in `test/fhir-clients` | The inputs meet new preconditions. | As strict. Each new refusal has its own test. |
| `TestTypeThatTheServerMayNotSupportKeepsItsEntriesAndItsPeriod` | One export must first be refused. | Stricter |
| The operator's model | Unchanged | **It is outdated beyond CI's 60 seeds.** Seed 64 gets `both-changed` for a prescription whose Medication is of unknown order. The manual says so, and the prescription has the right copy. |

### After that range

The author of the first change read the other two, and a later reader the first.

| Test | Change | Verdict |
|---|---|---|
| `TestTypeThatTheServerMayNotSupportKeepsItsEntriesAndItsPeriod` | Its first case requires a refusal, and then goes on with `--allow-gap`. | Stricter (4a0a5496). The refusal is the fix of s2import-6. The entries and the period are checked as before. |
| The expected failure of s2import-1 | Its successor requires a mark until `--take-source`, and then the entry, instead of the entry at once. | Accepted. The list is never served without the entry. |
| The expected failure of s2import-11 | Its successor has the same steps, and two more cases. | Stricter |

## Changes since 5085f192

A further model-run reader, which wrote none of these changes, read every changed or deleted test and helper, also those that were added in this range, the harness and `.ci/run`. No scenario file changed.
A verdict rests on reading unless it names a run. [Another reader](#the-last-readers-restorations) has confirmed this reader's own restorations.

### The simulator, the protocol and CI

| Test or checker | Change | Verdict |
|---|---|---|
| `checkHistory` (checker-3) | If a history has no linearization, a second search adds the unfinished conditional writes that have an effective descendant. | **It accepts more histories, and rightly.** Such a write may take effect at any time after its call, and the same specification checks its condition. It had no case that must fail. `TestUnfinishedConditionalWriteExplainsNoOtherConflict` now has six. The search adds all such writes or none, which can only give a false violation. |
| `replaceAndRecover` | After three seeds had failed, it runs `settle` if `recover` names witnesses of a write. | **Too wide. Narrowed.** It believed the product, and the checker takes the choice for a blind write, which would hide a stale candidate. A write must now be unfinished, and the candidate must not be below the record's floor. 120 seeds pass. **The record is still unavailable until that `settle`**, which is a cost of the fix of regressions-2. |
| `copyAheadAndLoseAWrite` | The lagging servers also miss the Query. | Accepted. Its four tests need a dropped version, and it still requires that verdict. `TestRecoveryLeavesARecordWithAPromisedPlainWriteUndecided` has a Query that arrives. |
| `TestReleasedFileShowsSnapshotsOfReplacedDisksBesideSilentMembers` | All ten servers crash first, and it has more cases. | Stricter. Its former script passed in one run too. |
| `TestMembershipChangeLetsNoClockExpireARequest` | The request must expire 16 minutes after the next write, instead of after its stamp. | **Weaker on late expiry, and left.** Runs of another epoch prove no time. The lower bound, which is the promise, is the same and has one more case. |
| `TestFullTableRefusesOnlyRequestsWithoutAnAnchor`, `addReleasedEntries`, `alignAfterRestart` | A stamp, the encoded times, and one more second | As strict |
| `TestStaleVersionMatchesNothingInANewCluster` | An HTTP write with the old cluster's ETag must get 504 instead of 412. | Accepted. It may be the copy of a write that took effect, and a 412 would deny that (s3write-2). The status is exact, the value must be unchanged, and calls without an ID must still conflict. |
| The two tests of the server's memory (s2core-6, unbounded-memory) | Real connections and a spool | Stricter, with the same counts and limits |
| `TestHostWithASmallListDownloadsALargeOneOverASlowLink` | The second poll must succeed, instead of the first. | Accepted. It was an expected failure, and its demand would have let a liar hold every poll. |
| `TestRestartRepeatsNoWindowThatFoundNothingToPurge`; `TestInterruptedAppendToTheManifestLosesOnlyThatFlush` | A day passes first; the length file is that of a crash before the sync. | Accepted. The former expectations were s2access-4 and s2access-2, and new tests require the opposite for the former inputs. |
| The order of two files' new keys (s2ops-13); a resumed change (resumed-removal) | They expect a refusal until the administrator chooses. | Stricter. Both also check the choice. |
| `TestServersThatLostACommitServeOnFullDisks` | It is an expected failure, with the same script. | **Weaker, and left.** The behavior that it required [gave a stale read](bugs/old-disk-voted-without-its-commit.md). The outage, repair-5, is in the README again. |
| The two tests of the slow editor (7d686dff) | One and three seeds instead of four | **Narrower. Restored.** With four seeds each takes half a second. |
| The slow refill; the mutation `recover-drops-an-unvouched-version` | A further limit of 90 s; the new source text | Stricter; as strict |
| The other expected failures | They are ordinary tests, or cover what remains. | Stricter, with the same limits |
| `.ci/run` | The race detector skips the two models of faults and exports, and two long tests of erasure. | **Weaker, and left**, because each takes minutes there. They still run without it. |

### Import, restore and the gateway

| Test or model | Change | Verdict |
|---|---|---|
| The tests of s2import-2 and s2import-7 | They became ordinary tests, and kept their check under a condition. | **The first asserted nothing**, because the fix reports a conflict. **Restored:** it requires that conflict, the mark and no empty answer. The second has lost its condition too. |
| The tests of s3chart-9 and s3chart-12 | The same, and an unconditional test of s3chart-12 was deleted as a duplicate. | **Weaker. Restored.** Both checks are unconditional. |
| `TestExportOfAnotherSelectionClosesNoGap` | Its last increment could fail with any other error. | **Weaker. Restored.** The refusal is exact, and `TestCompleteExportChangesTheSelectionOfLaterIncrements` again requires that an increment of the new selection is accepted. |
| `TestNoSequenceOfFaultsGivesAWrongChart` | Seeds from 7200000 on have a thief. A chart whose person it has forged is no longer checked once another command, or a revert beside an earlier thief, has made it wrong. | **An exception, and accepted.** The lower seeds keep their draws and checks. It applied 3 times in 20 seeds, and lasts for the rest of a seed. `checkRevertedValue` still compares every reverted value. |
| The operator's model: `followsUnorderedMedication` | It allows `both-changed` for a prescription whose Medication is of unknown order. | An exception, and accepted. It needs that Medication's conflict in the same run, and the charts are still compared. **The model does not require the pin**, and the chart then counts as reviewed. |
| `answerModel.readsAsEmpty` | It calls the product's `CheckList`. | Accepted. That is the reader under test, and the model still supplies the truth. Its new mode exempts a former member whose allergy was never imported, which is the expected failure of s3client-12. |
| `TestFailedWriteThatSettleHasChosenIsErasedOrNamed` | A chosen blind write must be named, and its deletion is an expected failure. | **Weaker, and left.** That deletion lost an acknowledged write (s3move-5). The remainder, s3ops-5, is in the README. |
| `TestRestoreAfterLostDisksFinishesWithoutAnArchive` | It is an expected failure again, and no longer checks that the lock is released. | **Weaker, and left.** The fix of s3ops-6 caused s3move-3, and was undone. A new test requires the suspension, the deleted value and the request for `erase repeat`. |
| The erasure's model | It dates its blind writes, as a client does. | Accepted. No assertion or seed changed. |
| The tests of a merge's marks | Only a resolution ends them, and they cover both charts. One test was deleted, and two lost `checkExported(true)`. | Accepted. The former expectations were the bugs. `TestEveryStatedLinkMarksBothChartsUntilItIsResolved` requires the opposite, and the end by a resolution. |
| `TestSurvivorOfAnOpenPatientMergeHasNoEmptyList` | It does not kill between the marks of types that clients cannot write. | **Slightly narrower. Restored** as `TestPatientMergeIsKilledAtEveryWrite`, which has the same assertions and passes. The narrower form stays for the race detector. |
| The expected failures of s2chart-4 and user-16 | Two have one successor, and the one about `ImportedAt` went with that field. | As strict |
| `TestNoRouteExceedsAScope` | A FHIR read may ask whether the chart of an allowed key has a Patient. | Accepted. The manual says so, and any other key still fails the test. |
| `TestConditionalCreate`; the case "later rewrite" of `revert`; `TestListingOfAnErasedChartIsIncomplete` | No mark before the matches; a base; a more exact store | As strict. The marked list has its own test. |

### Earlier changes that nobody had read

| Change | Verdict |
|---|---|
| The restorations of the upgrade, the batch and the erasures (44c252e3) | Confirmed. `applyBatch` is the former loop. A program of 0.4.0 must fail in every run, but need name the older release in only one. |
| The simulator's narrowed allowances (daaaf755) | Confirmed. `mayLackEntry` and `isSharedID` excuse a subset of what their predecessors did, and the rest adds checks. |
| The models' narrowed allowances (08644adb) | Confirmed. `restoreOverlappingBackup` takes the product's evidence of a change of person, but a missed one would fail the comparison of the charts. |
| The test of s2import-6 (4a0a5496), and the successors in fee106b8 | Confirmed, with [the verdicts above](#after-that-range) |
| `runBeforeWrite` (5085f192) | As strict. The step still runs once, and now also if two workers reach the key together. The hook stays installed, and only passes later writes on. |

### The last reader's restorations

A model-run reader that wrote none of them read 0dcabbb2, 23fe6b90 and 5d1592b3, and the changed tests of 5f49820f, 05d1cbb1, 0fcdc691 and ffebf1bc. The verdicts rest on reading.

| Change | Verdict |
|---|---|
| The tests of s2import-2, s2import-7, s3chart-9 and s3chart-12 | Confirmed. Each lost a condition, and keeps its check. |
| `TestExportOfAnotherSelectionClosesNoGap`, and its new companion | Confirmed. The refusal is exact, and the companion requires the accepted increment and both entries. |
| `replaceAndRecover`; the six illegal histories of checker-3 | Confirmed. Both only add checks. |
| The slow editor's seeds; the kills with 16 workers | Confirmed. The one-worker runs remain. |
| The expected failures of s3move-1, s3move-2, s3move-5 and s3late-1 | They are ordinary tests. The first two are stricter: they had accepted any error, and now need one that names the key. |
| `TestMembershipChangeLetsNoClockExpireARequest` | Its former form is wrong today. It required an expiry that only runs of another epoch could prove, and the new case shows that those can expire a request early. |
| The tests of s3ops-5 and s3ops-6 | The verdicts above are right. Each strict assertion remains as an expected failure, apart from the release of the lock in s3ops-6, which a suspended restore cannot reach. |

## Changes since 451e203b

A further model-run reader, which wrote none of these changes, read every changed or deleted test and helper, also those that were added in this range. No scenario, checker or file of `.ci/` changed.
A verdict rests on reading unless it names a run. Nobody has read this reader's own restorations.

| Test or model | Change | Verdict |
|---|---|---|
| `TestSlowUploadsLeaveRoomForAFastOneWithoutASpool` | It is an ordinary test, and the fast upload has another client ID than the slow ones. | **Weaker, and left.** The bug is about other clients, and the README names what remains. The former case still fails, and had no test. It is now the expected failure `TestSlowUploadsLeaveRoomForAFastOneWithTheirClientID`. |
| `checkWriteAfterPause` (s4core-1, s4core-2) | It sets the fix's new input, `EarlyMembers`. | Accepted for those two: the early members have answered before the five writes, and `TestMembersThatHaveNotCommittedTheBaseAreEarly` requires that input from a Prepare. **Weaker for `TestReadingsFromBeforeAMeasuredPauseExpireNoRequest`**, which had passed without it. **Restored:** it runs both ways. |
| `TestReferenceToABlockedPatientNamesNoChart` | It has more assertions, but its allergy has gained a `versionId`. | **Slightly narrower. Restored** as `TestUnversionedReferenceToABlockedPatientNamesNoChart`. |
| `TestRestoreIntoANewClusterFinishesWithoutAnArchive` | The target is suspended. It requires one error, no erased data and a failing status, for two backups. | Accepted, and stricter for its bug. Its former form failed in one run: a target that is not suspended [still needs every agent](bugs/stopped-agent-keeps-a-new-cluster-suspended.md), but has no suspension to prolong. |
| `TestSelectiveForeignRestoreKeepsTheSuspension` | The first restore and the dry run give `unknown-history`. | Accepted. That is the fix of s4ops-1. It requires the suspension twice, and the former message the second time. Only `TestAdviceAfterAForeignRestoreKeepsTheSurvivingWrites` now has the dry run's reason `restored`. |
| `TestOtherFilesDoNotBlockARevocation` | A directory replaces the deleted file. | Accepted. Its former expectation was the bug, and a new test requires the opposite. |
| `TestExportOfATypeIsAnAnswerOnlyForThePatientsThatItSelects` | One row expects no proof. | Accepted. That row was s3client-12. `TestMemberThatALaterExportHasConfirmedKeepsItsEmptyAnswer` requires the proof after a further export. |
| The answer model | Former members are no longer exempt. The two new statements have their own flags, and the server's history differs from `AllowsGap` on every fifth day. | Stricter. The seeds and draws are the same, though those days' exports are not. |
| Four tests of filters and Groups, and the cases "return" and "no link" of the marks | They pass `HasConstantFilter` or `HasMemberHistory`. | Accepted, with the same assertions or more. Other tests require the refusal or the gap without those flags. |
| `TestFlagOfAFilteredIncrementAcceptsNoSkippedExport`, `TestManifestWithoutARequestProvesNoHistoryOfANewPatient` | Each requires a refusal. | Stricter |
| `TestAppendedNoteMergesWithTheSourcesNewLabels` | It has six cases, whose second export has more labels. | Stricter. Its former case passed in one run too. |
| `TestHistoryListsTheCurrentVersionAboveALostOne`, `TestStalledSiteLeavesTimeForAnotherDownloadOfTheList` | They supply the fixes' new inputs: the generation, and the servers' sites. | As strict. The first now compares the whole order. |
| `TestNoScheduleOfSuspendedWritersExpiresARequest` | It is an expected failure with the same seeds, `TestNoScheduleOfSuspendedWritersAndRestartsExpiresARequest`. The passing variant has one suspension and no restart. | **Weaker, and left.** The fix that passed it caused s4stamp-1 to s4stamp-4, and was replaced. In one run each, restarts alone and repeated suspensions alone made that variant lose a request, at seeds 245 and 232. s4core-2 is in the README. |
| `TestArchivesDestroyAnErasedChoiceThatALaterBackupReplaces` | Restore must name the key, and the request to the archives is an expected failure again. | **Weaker, and left.** That destruction also hit new values (s4erase-1). s4ops-7 is in the README. |
| `TestRestoreKeepsTheHistoryOfANewValueThatSettleHasChosen` | It expects `ErrReplacedValue` instead of no error. | Accepted. It was an expected failure, and now also requires the value, no pending key, and an error that ends the suspension. **Restore exits with 1 although that value was new.** |
| `TestRecoverNamesAValueOfAnErasureThatTheLogHasMissed` | Its check of the note became an expected failure within a loop, which either case satisfied for both. | **Slightly weaker. Restored** by one subtest for each case. |
| The other expected failures | They are ordinary tests, or cover what remains. | As strict or stricter, with the same limits. None has kept its check under a new condition. |
| `TestCopyOfAConditionalWriteGetsNoConflictAfterAMove`, `TestRemovedSiteLosesAccess`, `TestSiteRevocationNamesAnotherAdminHostWithoutASite` | A further case or assertion | Stricter |
| The previous reader's `TestPatientMergeIsKilledAtEveryWrite`, `TestRunningArchiveStoresEveryValueInRealTime` and `TestImportChangesNoEntryOfABlockedChart` | They restore earlier checks. | Confirmed. The helpers that they share have the former bodies. |

## Changes since 7eb8f775

Another model-run reader, which wrote none of these changes, read them up to 4e83b03d, and the restorations in 64992dd5 and 7eb8f775. It did not run these tests.

| Test | Change | Verdict |
|---|---|---|
| `TestFullConnectionsAndLargeWritesFitInTheHeapLimit` | It runs in a child process. | Accepted, with the same body, limit and workload. The child is the same binary, so it has the race detector too, and its failure fails the test. The gateway gains the 4 to 6 MiB that other tests had left, by the author's measurement. |
| `TestUnversionedReferenceToABlockedPatientNamesNoChart` | It restores the reference without a version. | Confirmed. It requires the entry, and no reference to the blocked chart. |
| `TestReadingsFromBeforeAMeasuredPauseExpireNoRequest` | It runs with and without `EarlyMembers`. | Confirmed. The case without them is the former one. |
| `TestSlowUploadsLeaveRoomForAFastOneWithTheirClientID` | It restores the fast upload with the slow ones' ID, as an expected failure. | Confirmed. Both variants share the unchanged body, and s3spool-2 is in the README. |
| `TestRecoverNamesAValueOfAnErasureThatTheLogHasMissed` | Each case is a subtest. | Confirmed. Each must now show s4ops-2, and the other assertions are unchanged. |
| The tests of s4gap-1, -2, -3, -6, -9 and -10 | Six expected failures are ordinary tests. | As strict, with the same exports and assertions. |

## What the simulator still allows

No seed ends in an excused stall, and `settle` and `recover` get nothing from the checker: the administrator takes the IDs that `status` prints, and draws any candidate. The checker's knowledge only forbids commands. These allowances remain:

- `settle` and `recover` may run once the injected faults exceed the limits in `docs/guarantees.md`. At n=4b+1 and 4b+3 that always holds for `settle` while only q servers answer.
  A server counts as faulty for the whole run, even after it was refilled. In 8,000 seeds, `recover` ran 84 times.
- At `recover`, a write that no correct server holds is forgotten. The rest of its record's history is checked.
  It may restore an earlier attempt of an unfinished blind write, if no other attempt of that write takes effect.
- An unfinished write whose entry may have been evicted may take effect if a version that took effect descends from it.
- A change is given up if a new server lies and refuses the map. At n=5 and 7, which `init` refuses, the liars stop before a change must finish.
- When the faults end, full disks get space, and the agents get the latest map, as in 0.1.0. Recovery from a full disk has only the replica's tests.
- The seeds draw all nine sizes from 4b+1 to 4b+3. A third have n=5 or 7, and half have no conditional write.

## A crash of the race detector

| Test | Change | Verdict of a model-run second reader |
|---|---|---|
| `TestRunningArchiveLosesNoValueUnderLoad` | It runs only without the detector, [whose runtime it can crash](dependable-ci.md#runs). | **Weaker for data races. Restored** by `TestRunningArchiveStoresEveryValueInRealTime`, which runs `Archive.Run` under the detector beside silent and denying liars and refused maps. Its servers keep every value, so it needs no speed. The deadline of 5 s for a value is checked only in virtual time. |

## A late copy of a listed value

| Test | Change | Verdict of a model-run second reader |
|---|---|---|
| `TestClient/UnchangedValueIsNotTransferred` | It begins to count once the first listing's replies have ended (a653a0e9). | Accepted by reading, as strict: the limit and the value are the same, and the last reset precedes the second listing, so no byte of that listing or of the watch is discarded. The second listing now follows the first by at least 1 s, so an immediate repetition is no longer exercised. |

Commit 422445de overwrote `stalled_seeds_test.go` by mistake, which removed `TestUndecidedRecordsAreReportedSoonDespiteASilentMember` and `TestThreeLargeUpdatesOnSlowLinksFinishWithinAMinute` from the run at b48a9f64. That file is again identical to the one of 451e203b.

## Release 0.8.0: the divided archive

| Test | Change | Why | Verdict of a model-run second reader |
|---|---|---|---|
| `TestStolenWorkstationIsListedAndReverted` | Its lists may have an `unconfirmed read` by the client that the two liars name. A confirmed one still fails the test. The audit of a key that is no FHIR list passes `--all-keys`. | While a third member is slow, two reports can be all that remains of a real read, so the archive [lists them as unconfirmed](divided-archive.md#reads-beside-a-missing-journal). `TestReadsAreCompleteWhileUpToBJournalsAreMissing` requires that a healthy group lists none. | Weaker: two liars may now add a labelled row beside a slow member. An audit without a gap beside a dead site needs that, and a forged confirmed read still fails. `--all-keys` follows the changed default, which the changelog states. |
| `TestAuditListsAReadFromASingleServer` (an expected failure) | Only a confirmed read counts. | The read is listed as unconfirmed if it happens in the first seconds of the archive, so the result depended on the timing. | As strict. The bug stays open, and its control read must now be confirmed too. |
| `TestAuditAddsNoReadToAChartThatDoesNotExist` | It passes `--all-keys`. | Only that flag reads records, so the test would otherwise check nothing. | As strict, because it runs the code that it ran before. |
| `TestReadIsConfirmedOnceByMoreThanTheLiars` | Each expiry of the votes advances the test's clock by the period between two expiries. | Confirmed reads now expire by their age, and not by the number of calls. | As strict. It has the same reports, expiries and expectations. |
| `TestCallsThatKeepAValueExcludeUnfinishedWrites` | `fleet publish` must fence a record that it keeps after an interrupted publication, and must not write it otherwise. Before, it had to fence it after any Prepare. | A publication now [writes only what has changed](fleet-receipts.md). Only a publication can leave an unfinished write of a host's record, and it removes the host's receipt first. | Weaker for a write that no publication made, which servers refuse for reserved records. Before `finish-upgrade`, a breached client's unfinished write is no longer fenced; the next publication repairs its result. Stricter for an unchanged publication. |

The other changes to the archive's earlier tests only follow renamed functions. [erasure.md](erasure.md) lists those that concern erasures and clocks.

## Release 0.8.0: the client's rounds and plans

| Test | Change | Why | Verdict of a model-run second reader |
|---|---|---|---|
| `TestProvenLiarIsNoLongerAsked` | The liar gets three requests instead of two. | It is a spare provider, so the first read asks it for the value in a Fetch and not in the Read. It still gets no request after the proof. | As strict. The count is still exact, and the further request precedes the proof. |
| `TestSeedsOfACampaignMakeProgress` | Deleted. The known issue stays. | It expected two seeds to stall, and any change of a client's requests gives them other schedules. | **Weaker.** The open bug has no expected-failure test now, and its row has a †. Both seeds pass, so the test cannot be restored. It only recorded a failure, and protected no promise. |
| The five tests of the flat first round | Replaced by those of `rounds_test.go`: the count of requests, a forger, a hedge, a cancellation, and the inspections at the start. The cancellation's error no longer names the silent member. | Their mechanism is deleted. A batched read has no execution from which to take that name. | **Was weaker twice, and is restored.** The test of inspections had become one of a read, so `TestStoreInARoundKeepsTheInspectionsOfItsStart` covers the Store again. The missing name broke a promise of `ErrUnavailable`: a read that has stalled in a batch now names the silent members, and a test requires it. One that is canceled before a retry would be due still names none. |
| `TestOnlyASaturatedClientDelaysItsBatches`, the tests of the foreign delay | Replaced by `TestUnsaturatedOrDistantClientHasNoRounds` and `TestSlowMembersDelayNoRound`. | Rounds have replaced the batch delay. | As strict for who has rounds. The bound on a lone client's throughput had no replacement. `TestRoundsCostALoneClientLittleThroughput` restores it with the same six loads and limit of 90%. Rounds reach 91 to 105%. |

## Tests that the coverage of lists has changed

| Test | Change | Why | Verdict of a model-run second reader |
|---|---|---|---|
| `TestNoSequenceOfExportsGivesAFalseEmptyAnswer`, `TestNoDepartureFromAGroupGivesAFalseEmptyAnswer` | Replaced by `TestNoSequenceOfExportsGivesAShortCompleteList` | They called the deleted proofs, and saw only empty lists. The new model checks each entry on both read paths after every write. | Stricter for short lists. It misses an emptied record of a type that no source exports, which `undone_coverage_test.go` now checks. |
| The tests of proofs in `empty_answer_model_test.go`, `membership_evidence_test.go` and `chart_without_patient_test.go` | Replaced by that model, `TestThirtyNightsNeedNoOperator` and `short_lists_test.go` | Their mechanism is deleted. | Weaker, mostly justified by the deleted proofs. `TestRunningImportKeepsTheAnswersOfEarlierPatients` and `TestEmptyTypeHoldsForLaterPatients` tested promises that remain, and are restored. |
| Every test of package `fhirimport` that uses `newImport`, and of package `backup` that uses `importLines` | Files without a request are a whole server's changes since 1970 | Otherwise all their lists would be unknown, and the models would skip their checks. | As strict: without it the checks would be skipped. Files without a request are now tested only where a test calls `omitRequest`. |
| `TestNoSequenceOfFaultsGivesAWrongChart` | An empty list counts as an answer only if the FHIR API's own check serves it | The model had omitted that check. | Weaker. It hides that a record read serves the empty list of a chart without a verdict; see vacated-list. The erased case is stricter. |
| The tests of joins and returns | They expect the mark without an `out-of-date` conflict, and increments of a `Group` have a roster | A join needs no operator now. | As strict. Each still requires the mark. |
| `TestMarkOfARemovedPatientsListEnds`, `TestRepeatedRemovalOfAnEditedPatientEndsTheMark`, `TestEveryStatedLinkMarksBothChartsUntilItIsResolved`, `TestListThatHasLostItsImportedEntriesIsNoAnswer` | An omitted patient's list stays incomplete, in the first and third until `unbind` | No resolution or write grants coverage. | Stricter: they expect a mark where they expected none. |
| `TestBindingHistories`, "a chart takes no second patient of one source" | With kills, the blocked patient's cause may also be `unproven` | One more write of a shard makes the last attempt a repetition, which finds the chart's new person. The patient is blocked either way. | Slightly weaker, in the cause's label only. Justified. |
| `TestSourcesAreKilledAndImportAgainBesideEdits`, the end-to-end tests of departures and erasures, and `chart_load.py` | `--complete` or a request in place of `--allow-gap` | Their clients read the lists, which `--allow-gap` no longer covers. | As strict. The values and faults are the same. |
| `TestReleasedChartsKeepTheirIDsAndLedgers` | After an undo, the lists of release 0.6.0 are read with `--allow-incomplete` | That ledger proves no coverage. The values are compared as before. | As strict. It also requires the refusal. |
| `TestRollingUpgradeIsLinearizable` | It runs `import convert`, and then expects the same values with `ErrIncomplete` for the two lists imported without a manifest | The upgrade has that step. | As strict for values. The error is the documented result of the conversion. |
| The end-to-end test in `fixed_person_test.go` | `--complete` in place of `--allow-gap` | It reads the lists. | As strict. |
| `TestFHIRResourceThatPatientsShareIsNotAbsent` | Replaced by the tests in `fhirapi/other_charts_test.go` | The rule now holds for every resource that a chart does not remember removing. | As strict for the rule. The case of an unavailable `Patient` has no successor, because a covered list needs no second read. |
| `TestBindingsWithTheMarksOfAMergeHaveAFormatThatEarlierReleasesRefuse` | Deleted | The registry's format now locks out earlier importers. | It was not listed. Its check of a restored merge was lost, and is restored as `TestBackupKeepsTheMarksOfAMerge`. |
| `TestSourceOfAnEarlierReleaseProvesOnlyWhatItHasRecorded`, `TestGroupExportWithoutPatientsProvesNoRemoval` | Deleted | They read the deleted proofs. | They were not listed. Justified; `coverage_conversion_test.go` and the model have their cases. |
| The end-to-end tests in `removed_patient_test.go`, `search_without_patient_test.go` and `unmatched_search_test.go` | Five searches expect 409 in place of 200 or 404 | No export covers those lists. | They were not listed. Stricter for wrong answers, and the rule requires the refusals. |
| `TestNoSequenceOfExportsGivesAShortCompleteList` | An export without a line of allergies sets no day for them if import cannot know its types | The model expected what no input shows; see [the diagnosis](bugs/coverage-model-fails-some-seeds.md). | Weaker, and justified. Without the change, seeds 1020 and 1411 demand the allergies of a source that has never exported one or named the type, and seed 1995 demands day 3 of a list that is exact for day 1, its last export of allergies. None is a false "complete", and the earlier exports still bind the list. The exception is slightly wider than the rule: import does count such an `--allow-gap` export while the source has no entry of the type. |

## Release 0.8.0: final erasures

A new erasure is final, so no test can write its key again. `bulktest.UseUnsignedTombstones` makes an erasure store what release 0.7.0 did.

| Test | Change | Why | Verdict of a model-run second reader |
|---|---|---|---|
| The tests of `fhirimport` that use `newNoteCluster` or `newUnsignedErasureFixture`, those of `erase_log_test.go`, and `TestErasedPatientNamesEveryList` | They erase with unsigned tombstones. Their steps and expectations are unchanged. | They are about writes after an erasure, which only stored data can still have. `erase_final_test.go` has the signed cases. | As strict for the stored erasures of earlier releases. The fixture uses this release's code with an ordinary tombstone, so only test/durability has what 0.7.0 really stored. |
| `TestNoSequenceOfCommandsReturnsAnErasedValue` | Even seeds sign their erasures, and add a failed write that `settle` has chosen. Odd seeds are unchanged. It has twice the seeds. | Both kinds of erasure exist. | As strict, but the unsigned model now has the 60 odd seeds below 120 instead of the first 60. |
| `TestNoRestoreReturnsAnErasedChart` | It runs with both kinds. | The same | Stricter |
| `TestArchiveThatHasMissedAnErasureServesNoErasedValue`, `TestNoSequenceOfErasuresAndOldVolumesServesAnErasedValue`, `TestRecoverWithAnOlderLogOfErasuresDeletesNoNewValue`, `TestRepetitionAdoptsAnErasureThatPrecedesEveryValue`, `TestVolumeThatHasMissedARepetitionIsOutdated`, `TestErasureKeepsTheNewHistoryOfAnotherPendingKey` | They erase with unsigned tombstones, and are otherwise unchanged. | They write the erased key again. | As strict for earlier erasures. The sequence of old volumes has no variant with signed tombstones; two single cases cover those. |
| `TestRecoverRepeatsErasuresBeforeItAdmitsClients` | Its last write must fail with `ErrErased`, instead of surviving a second `recover`. | The erasure is final. | As strict for the new rule. It no longer checks that a new value survives `recover`; `TestErasureIsRepeatedAfterARecoveryButKeepsLaterWrites` does. |
| `TestModifiedClientReadsNoErasedValueFromAnOutdatedArchive`, `TestArchivesDestroyAChosenUndoLogOfAnErasedPatient` | They are no longer expected to fail. | Fixed | Stricter. The second passes only with signed tombstones; the known issues list what remains for earlier erasures. |
| `TestImportThatPausesDuringAnErasureWritesNoErasedList` | The paused import may also stop with `ErrErased`. | The servers now refuse its write. Its repetition must still succeed. | It accepts one more error. Justified: that error is the refusal, and the check of the lists is unchanged. |
| The tests of `revert_persons_test.go` | Their writes of another person declare a correction. | The client refuses those otherwise. | As strict |
| `TestMissingImportedListIsNoEmptyResult`, `TestListThatHasLostItsImportedEntriesIsNoAnswer` | A `Patient` after a deletion is a declared correction, and one in an erased chart is refused. | The guard, and final erasures | As strict for the new rule. The 409 of a list beside a new `Patient` in an earlier release's erased chart has lost its check through the gateway here. |
| `TestChangeResumedAfterItsClosingEpochNeedsAChoiceForTheRemovedSite` | It is no longer expected to fail. Its closing map names the site. | Fixed | Stricter. The test itself names the site in the map; `TestRemovedSiteLosesAccess` checks that the command does. |
| `TestClientCannotOverwriteTheFleetUpdateOfAnotherHost`, `TestCallsThatKeepAValueExcludeUnfinishedWrites` | The first is no longer expected to fail. In both, the administrator prepares the ballot of the host's record. | A client may no longer prepare it. | Stricter: the Store must also fail. |
| `TestRestoreTakesNoFailedWriteOfAFastClockForALaterOne` | The liar's case is no longer expected to fail. It has five further cases. | Fixed | Stricter, but the liar's case passes only with the ballots that `recover` has saved in the same directory. The known issues list the rest as s1ops-11. |
| `TestSlowServerClocksDoNotMisdateAVersionWhileTheArchiveIsStopped` | It is now `TestWrongServerClocks…`, with up to ten wrong clocks, and is no longer expected to fail. | Fixed | Stricter. The case of three slow clocks keeps its former input. |
| `TestNoSequenceOfFaultsGivesAWrongChart` | Its client also tries to replace a chart's person. | Stricter | Stricter |
| `TestErasureIsFinal` | It requires every correct server to hold the tombstone after `recover` only if that command has published a map. | `recover` writes only to the partitions that it handles. | Not listed by its author. The test is new in this release, and its checks of reads are unchanged. |
| `TestRevertReturnsNoEntryOfAPatientWhoHasLeftTheChart` | Its write of a `Patient` without a name declares a correction. | The guard now refuses the removal of all identifying members too. | None: the second reader made this change. The expectations are unchanged. |
| `TestRestoreOfAnEarlierBackupOpensNoClosedChart`, `TestAcceptedDataLossOpensNoClosedChart` | New, with the log of closed charts | lost-closure | Stricter, but the fix is partial. A whole restore into another cluster that has a record still opens the chart. The review found no way to destroy a value or to close another chart; [the diagnosis](bugs/restore-loses-the-closing-of-a-chart.md) has what remains. |

## Release 0.8.0: the queue of a hot record

| Test | Change | Why | Verdict of a model-run second reader |
|---|---|---|---|
| `TestPutsOfAnEditedHotRecordTakeTwoRoundTrips` (an expected failure, hot-1) | It is now the plain test `TestPutsOfAnEditedHotRecordTakeAtMostTwiceTheirLimit`, with a limit of 140 ms instead of 70 ms. | The target is now twice the network's limit. A Put of an edited record needs a base, so it cannot share a ballot. | Weaker in its limit, which is the stated target. The test never passed at 70 ms, so this is the first limit that binds. Release 0.4.0 needed 61 ms, and that regression remains. |
| `TestBurstOfPlainWritesCostsAReadLittle` | The limit of the writes' p99 is 140 ms instead of 200 ms. | The same target | Stricter |
| `TestOneWriterOfABurstInEachRoundTripStoresAtOnce`, `TestStoreDelayLeavesMostOfTheDeadline` | They expect two writers in a round trip, and delays of at most 2.8 round trips. | They test the constants of the pacing, which have changed. | As strict: the ranges are as narrow around the new constants. |
| The simulator's check of outcomes | `ErrQueueFull` is accepted in any seed in which over 32 calls have asked for a ticket of the record. Before, only in two kinds of run. | The product now refuses a pile of writers that has waited for 5 s, which faults can cause in any seed. The refusal must still have no effect. | Weaker. The new refusal justifies an exception, but this one counts every call of the run that has ever asked for a ticket, and not those that wait. After 32 tickets the simulator therefore misses a refusal by a short queue, which only the queue's own tests cover. It still checks that a refused call has no effect. |

No unlisted test of the queue is weaker. `TestRandomRequestsLeakNothing` has more actions and checks.

## Release 0.8.0: unordered disks and the vote on maps

| Test | Change | Why | Verdict of a model-run second reader |
|---|---|---|---|
| `TestStaleReleasedFileLeavesCurrentDisksInService` (without a second agent), `…BesideAMissingMember`, `…BesideAnOldDisk`, `…InSeveralGroups`, `TestKnownDirectoriesOutvoteAHigherTerm` (now `TestHigherTermOfALiarMarksNoUnorderedDisk`) | They require that the disks are reported and not marked, and that they serve after `accept_unordered_disks`. Before, they required service without it. | [The vote was deleted](directory-order.md#the-vote-was-deleted). This is a deliberate loss of availability. | Weaker in availability: the current disks need an operator's confirmation. The deleted mechanism justifies that, and the manual states it. The tests newly require the report, and that no disk is marked. |
| `TestReleasedFileShowsLateSnapshotsInSeveralGroups` | Requires that no snapshot becomes active, not that one becomes incomplete | The agent no longer marks such a disk. | As strict for safety, because no snapshot may ever have an active partition. Weaker for progress, because nothing requires a refill. The deleted mechanism justifies that. |
| `TestStaleReleasedFileLeavesCurrentDisksInServiceBesideAHigherTerm` | Deleted. It was an expected failure. | It required service without the confirmation. `TestConfirmationActivatesDisputedDirectories` has the same faults. | Justified. The other test has the same faults, and it asserts more. |
| `TestReleasedFileShowsSnapshotsOfReplacedDisksBesideAFalseSupporter`, `…AfterTheAgentsRestart` | No longer expected failures | Fixed | Stricter. The bodies are unchanged. |
| `TestConcurrentSignaturesStopNoWrite` | No longer an expected failure | Fixed by [the vote](map-vote.md) | Stricter. The body is unchanged. |
| The simulated administrator (`startChange`) | Repeats `Apply` after `ErrConflict`, if an earlier change has run | The sites may have decided a step of a killed run, which the next run learns only in its own vote. The runbook says to run the command again. | Slightly weaker: after the first change of a run, no `ErrConflict` is a violation, even a needless one. The vote justifies a repetition, and the change must still finish. |
| The simulated administrator, while every voter lies (added by the second reader) | `ErrFork` and `ErrConflict` are no violations | Those seeds force forks. | As strict. It applies only to the new seeds with `controlsAllVotes`, which still check every answer. |
| `TestBucketsServeTheAgentsOfThePreviousRelease` (added by the second reader) | Deleted | The buckets served only agents older than release 0.7.0, and were deleted. | Justified by the deleted mechanism |
| `TestContendingEditsBesideFaultsBlockNoReads` (added by the second reader) | Unchanged, but the agents' interval of 15 s was chosen because the test failed with 10 s | See [the cause](map-vote.md#a-constant-that-was-chosen-to-pass-a-test). | Not acceptable: that is the same as changing the seed. The main cause is now fixed, and the rest is a known issue. |

## Release 0.8.0: overload control for the whole fleet

[The decision](fleet-overload-control.md) has the reasons and the numbers.

| Test | Change | Why | Verdict of a model-run second reader |
|---|---|---|---|
| `TestTransportChecksACorrectMemberAmongStoppedOnes` | **Weaker** in its case of blocked datagrams: writes may fail for 30 s before the limit of 8 s applies. The case of a lost cookie key is unchanged. | To a client, two stopped members and one behind a new firewall look exactly like a third of the sites being silent. The requirement of under one dial per 1,000 calls in that state excludes the old limit. `TestFleetSparesTheServersBesideSilentSites` checks it. A firewall in front of all servers keeps its limits. | **Weaker, and a regression.** The limit on dials justifies it only in part, because a blocked workstation must also find TLS within the deadline. With three of ten real servers blocked, 304 writes failed over 38 s, and none on release 0.7.0. The product fails the old test, so it is not restored. `TestRunningClientFindsAPartialFirewallWithinTheDeadline` is the expected failure of partial-firewall. |
| `TestCheckOfASilentServerDoesNotDelayTheFirstDialOfAnOutage` | Deleted | Its precondition, a dial to one silent server within 3 s, no longer occurs, and the exemption that it tested is deleted. `TestTransportDoesNotCheckAKnownStoppedServerForANewFirewall` still checks the outcome. | Justified by the deleted mechanism. The remaining test checks a read's duration instead of the dial counts. |
| `TestOverloadedServersCompleteWritesAndAnswerReadsQuickly` | Replaced by `TestFleetKeepsItsGoodputInASurge` | It tested the deleted congestion window, with one client. The replacement has 5,000, the same multiples, and stricter limits on goodput and latency. | Stricter once a surge has lasted for 4 s. **Weaker** in that nothing checks a hot record's reads in an overload, or an overload before `cluster finish-upgrade`, which nothing controls now (upgrade-overload). |
| `TestCongestionFailsNoCallOfAClosedLoop` | Replaced by `TestShedderLeavesFewClientsToTheirOwnLimits` and `TestFleetLosesNoCallNearItsCapacityBesideBusyLiars` | It modelled one client's share of servers that a fleet overloads. That client's excess calls are now refused within 1 s by design, and no longer wait. | **Weaker**, as the design intends: a closed loop's calls can now fail beside a fleet's overload. The first replacement checks only the controller, and the second stays below the capacity. |
| `TestOnlyOverBSlowMembersLimitAClient` | Replaced by `TestRefusalsOfBMembersFailNoCall` | The same rule for the new mechanism | As strict for b members. It has only reads; the fleet's test with busy liars has edits too. |
| `TestLongerRouteFailsNoCall`, `TestLongerRouteWithholdsNoNeededSlot` | Their liars no longer report a backlog. | The field is deleted. | Justified by the deleted field. The limits are unchanged. |
| `TestLongQueuesReduceTheJobsInFlight` | 200 callers instead of 600 | Slots are now always withheld for at most 100 ms, because no server confirms a backlog. | **Weaker**: 600 callers are no longer checked, nor is the limit of 512 jobs reached. The deleted backlog reports justify the first. |
| The tests of `backlogMeter` | Deleted with it | | Justified by the deleted mechanism. |
| The simulator's check of failed conditional writes | A script may allow refusals. No seed does. | Seeds have at most b servers with the new lie `claim-busy`, so a refused call still fails them. | As strict for the seeds. The fleet's scripts allow refusals, and limit the share of failed calls instead. |

### Limits of the new tests that were loosened

The second reader found these in the history of `fleet_overload_test.go` and the fleet's scenarios. They had not been recorded.

| Test | Change | Verdict of a model-run second reader |
|---|---|---|
| `TestFleetRecoversFromOverloadedLinks` | The goodput's limit fell from 35% to 30% and then 20% behind a queue of 30 ms, and from 65% to 50% and then 20% behind one of 2 s. | **Weaker, to fit the product.** The first is restored. The product misses the second, with 38 to 51% in five seeds (link-overload). |
| Every test with `runSurge` | The unchecked onset grew from 1 s to 3 s and then 4 s, and the checked period shrank from 4 s to 2 s. The scenarios `fleet-overload` and `fleet-overload-links` got an unchecked onset of 4 s. | **Weaker, to fit the product**, and not restored (surge-onset). In the omitted 3 s, the simulated read p99 is 1.7 s at twice the capacity and 5.9 s at five times, against limits of 0.2 and 0.4 s. The p99 of a refusal is 2.3 and 1.7 s, against 1 s. |
| Every test with `expectRecovery` | The read p99 after a surge could be twice the healthy one, or 50 to 60 ms, and then 100 ms. | **Weaker.** It is restored for processors and disks. Links miss it in two of five seeds. |
| `limitProcessors` | A request costs 1.5 ms instead of 1.6 ms, for the same nominal capacity. | **Weaker**: the servers have about 6% more capacity. |
| `newFleetScript` | The clients idle for 10 s before the load. | **Weaker**: the limit on dials no longer covers new processes, which dial every silent server. |

`TestFleetRecoversFromOverloadedLinks` passes with its seed, but its case of 2 s fails with two of the next four, in which 22% and 8% of the calls fail in the third second after the surge.
Any change of the simulator's schedule can therefore make it fail. The fault is the product's.

## Release 0.8.0: request IDs

[The design](request-chunks.md) deleted stamps, offsets, cutoffs and abbreviated tables.

| Test | Change | Why | Verdict of a model-run second reader |
|---|---|---|---|
| In `requesttable`: `clock_test.go`, `dropped_stamp_test.go`, `early_readings_test.go`, `restarted_members_test.go`, `slow_members_test.go`, `unstamped_test.go`. In `proposer`: `TestWritersClockNeitherDatesNorExpiresRequests`, `TestTableFromTheFutureIsRedatedEvenIfItIsFull`, `TestRefusalByATagStoresItsStamp` | Replaced by `TestNoCopyAppliesTwiceWithinTheRetention`, which has four negative controls. It also requires that tags expire whatever the clocks show. | They tested the deleted mechanism. The model includes the schedules of s4core-2 and restart-step, which were expected failures. | As strict for this release's writers, and the model has five controls by now. Weaker for a mixed cluster: it stores the first format, but has no writer that expires requests as 0.7.0 does, which the cases of `clock_test.go` had. No test now combines such a writer with wrong clocks. |
| `TestRestartDoesNotRenew…`, `TestTagStaysExpiredAfterOtherWritesAndRestarts`, `TestRestoreDoesNotRenewTheRefusalOfASecondMove`, and the expired cases of `TestMoveRefusesRequestsOnlyWhileACopyCanArrive` | Deleted. **Weaker on purpose:** a tag or a wildcard that no writer has expired lasts for 15 minutes after a restart or a restore. | Only wall clocks could end it earlier, which caused restart-step and listed-3. | Weaker, and justified: the design forbids expiry by wall clocks. It costs refusals, not answers, and the manual states it. |
| `slow_writer_move_test.go`, `TestMoveToAClusterWithFastClocksRefusesACopy` | Replaced by `TestMoveRefusesUnanchoredRequestsForOneRetention`, without an expected failure | s3write-3 and listed-3 are fixed. | Stricter: two expected failures now pass. |
| `TestMembersThatHaveNotCommittedTheBaseAreEarly` | Replaced by `TestOnlyVouchedReportsExpireRequests` | A report has no moment any more. | As strict. The new test also checks the vote of b+1. |
| Four tests of times in `settle_table_test.go` | Replaced by `TestEveryRequestOfASettledTableAgesFromTheSettlement` | `settle` reads no time of a candidate. | As strict. It keeps the forged serials and the overflow of the entries. The cases of clocks have no mechanism left. |
| `TestOutcomeOfAnUnanchoredRequestOutlastsItsEntry`, `TestUnknownRequestsAreMergedByTime` | The model covers the first. The second is deleted. | Restored requests have no times. | The model checks only that no copy applies twice. `TestEvictedRequestKeepsItsOutcome` checks the outcome, so nothing is lost. The deletion is justified. |
| `TestRecordAcceptsARequestIDAfterManyOthers`, an expected failure | Replaced by `TestWriteCostIsIndependentOfTheNumberOfRequestIDs`, which stores ten times the table's limit | Chunks | Stricter in its assertions. It lowers the table's limit to 500 IDs, so only a benchmark exceeds the real 130,000. |
| The tests of abbreviated tables | Deleted | So is the mechanism. | Justified |
| The simulator with `--small-tables` | Two thirds of the seeds store chunks. Liars claim every serial and falsify searches. The check of descent also covers chunks and serials, and lets a chunk replace a settled one with a lower ETag. | New mechanism | Stricter, apart from the exception for the ETag, which applies only to chunks. No seed settles a chunk, and no simulated record has an ID like a chunk's, which hid [a loss](bugs/settle-takes-a-record-for-a-chunks-neighbor.md). |
| The same, in the seeds with contention outside the queue | A refusal by a full queue is no violation. | These seeds disable the queue for seconds under bursts, and now add a round to most writes. Seed 56 then had 32 writers that had waited 2 s, which the queue must refuse. | Weaker. A wider exception has replaced this one. |
| `TestRepeatedWriteIsRecognizedByItsRequestID` | It fills the table with 1,024 writes that expect one ETag, and requires the first result after a burst of others. | Those others now move to chunks, and evict no entry. | As strict: it still ends with the 504 of an evicted entry. |

Unlisted, and as strict: `TestStoredFormatIsUnchanged` is now `TestFirstFormatIsUnchanged` with the same bytes, and `TestRequestIDWithoutAStampOutlastsAStepOfAllClocks` has only a new name.

## Release 0.8.0: the upgrade

| Test | Change | Why | Verdict of a model-run second reader |
|---|---|---|---|
| `TestRollingUpgradeIsLinearizable` | It starts at release 0.7.0 instead of 0.4.0, and replaces the test that started at 0.6.0. It keeps their load and faults, and `finish-upgrade` takes the position of `delete-registers`. | A rolling upgrade is supported only from the previous release. The data of the others still opens in its own tests. | As strict for the supported path, and it adds the refusal of an early `finish-upgrade`. It has lost the check of release 0.4.0's interrupted proposal, which `conditional_test.go` still opens. No test upgrades from 0.4.0, 0.5.0 or 0.6.0 under load any more. |
| `TestReleasedRequestIsNotRepeatedInBallots` | Renamed to `TestReleasedConditionalRequestIsNotRepeatedInBallots`. It expects the result of a new request, as after 15 minutes, and an unchanged record instead of the earlier success, and has lost its unconditional case. | Clients no longer read the auxiliary registers. The upgrade step stops the writers of 0.4.0 for 15 minutes, which is how long a request ID is promised to count. | Weaker: an unconditional request of 0.4.0 that is repeated after the upgrade now applies twice. The deleted mechanism justifies that only for an operator who stops the writers, as the runbook says; no command checks it. |
| `TestReleasedLogsShowEveryRequestThatMayHaveTakenEffect`, `TestTruncatedLogIsAnError` | Deleted with the code that read those logs. | The same | Justified: the code is gone. `TestFenceHasTheBytesOfTheRelease` has moved unchanged. |
| `.ci/run` | Its untimed steps run concurrently, and it executes the mutation `announcement-needs-one-sender` in place of `query-ignores-counters`. | The time limit. The former mutation is deleted. | As strict. Every step remains, and the race detector has the same packages under their new paths. With stub steps, a failure inside a loop or before a step's last command made `run_concurrently` end the script with status 1. The new mutation is caught by seed 15 and by its unit test, but it concerns batches, not a ballot's counters. |
| `scenarios/contract-whole.toml` | A comment names `scripts/contract-machine` in place of `docs/scale.md`. | The steps have moved there. | As strict. No setting has changed. |
