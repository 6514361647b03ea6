# Tests that the deletion of the old protocol and the new catch-up changed

The reviewer wrote none of these changes. The review read the diffs of most modified tests, and matched the 149 deleted or renamed ones to current tests by name and subject.
It did not read the bodies of the wholly deleted files, the rewritten `finish_upgrade_test.go` and `rolling_upgrade_test.go`, or the second half of `register/write_test.go`.
Four rules were broken by hand, to see whether a test fails.

## Rules that had lost their tests

Each has a new test, which fails when the rule is broken. None of the three rules was itself broken.

| Rule | Lost with | Tests that missed the flaw | New test |
|---|---|---|---|
| A copy that `restore` makes during a recovery names the version of its value. Otherwise a later backup would not replace it. The restore of import's state still makes such copies. | `TestRestoreReplacesAStaleValueThatAnOlderBackupHasRewritten`, and its variant for imports | All of `admin/backup` | `TestCopyDuringARecoveryNamesTheVersionOfItsValue`. It checks the copy, and not a whole sequence of restores. |
| `ReadByID` reads an auxiliary register as never written. | The second half of `LargestValueLeavesNoSecondCopy` | All of `records` and `admin/bulk` | `TestStore/RegisterReadsAsNeverWritten` |
| A writer that meets long pending lists reads once, and then proceeds. | `TestWritePrunesWithinItsOriginalDeadline` | All of `proposer` and `register` | `TestWriteReadsOnceToShortenLongPendingLists` |

The fourth rule, that a patch checks its guard before it is announced, still has a test.

## The deletion: 7df53d5c and 900fd87a

| Change | Verdict |
|---|---|
| Tests of slots, chains, winners' logs, receipts, open proposals and the old queue | Their mechanisms are gone. Counters, epochs, repeated requests, failed Puts, paused writers and the upgrade each have a test under ballots. |
| Ported scripts of `settle`, `recover`, conditional writes and the gateway's queue | As strict. They pause at two steps instead of five, because a write has only two. Versions are compared by ETag, because an adoption changes the ballot. |
| The expected failures of KB7, and `TestThreeLargeUpdatesOnSlowLinksFinishWithinAMinute` | Stricter: those that remain now have to pass. |
| `TestRecoverLeavesARecordUndecidedThatLostAConditionalWrite`, `TestRepeatedRecoverKeepsAStaleRecordUndecided` | **A behavior went with them.** `recover` reports such a record as "may be stale", and no longer leaves it undecided. [The deletion's entry](deleting-the-old-protocol.md) says so. It lies beyond the fault model. |
| `TestActivationNeedsNoAgentForTheFirstWrite`, and the first floors in `TestFloorsOfAllPartitionsArriveOverASlowLink` | **A behavior went with them**, on purpose: writes after `finish-upgrade` now wait for an agent. |
| The dry run in `restore_pending_test.go` | Weaker. A dry run no longer lists a record whose interrupted write no read shows. That matched the code under ballots, and [has been fixed since](bugs/dry-run-omits-interrupted-writes.md). |
| `TestWriteOfUnknownOutcomeIsDatedByItsCall` | Weaker. It tested the simulator's checker, whose `calledAt` has since got `TestWriteWithoutAnEntryExplainsNoReadBeforeItsCall`. |
| `TestSettleWaitsForACommitThatItsFetchOvertakes` | It probably tests little, because `settle` now installs its choice, and awaits no Commit. |
| `TestReleasedCookiesNeedNoHandshake` | It covers only cookies of release 0.5.0, which is the only earlier one that can connect. |
| slow-link-1, slow-link-2 and slow-link-3 | Each kept its original limit as an expected failure. slow-link-1 and slow-link-3 have since been fixed, and pass at those limits. **Weaker until it is fixed:** the passing limit of slow-link-2 is 15 s instead of 9 s. |

## The checker's allowance for simulator-42: 8668b7e2

Slightly weaker, and justified. It permits one `settle` of a record that a needless `recover` has reported as undecided, with a liar among its disputers, which is the documented KB30.
It affects only the check of progress. The record must still show a partial state, and every check of results is unchanged.

## The new catch-up: 547491df, b4e78dc4, d29e63f5, 3bdb202a, ead9e5f1, 4c0e9ab8 and 1adec715

As strict. The modified tests send the new commands and sketches in place of the old encodings, with the same assertions.
`relatedKinds` extends each scripted fault to the message that replaced its target, so no fault stops applying.
`TestTargetsThatShareAScanEachGetTheirOwnPendingWrite` moved to another file. The other changes add tests or assertions.
