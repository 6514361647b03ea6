# The outages of release 0.4.0, tried again

Release 0.4.0 listed 30 IDs under "Outages and failed operations". Each was tried again at 2edf3990, which has the product code of c9d4140b, the frozen 0.6.0. The later fixes up to 0456144b were not included:

```sh
MASKSTORE_SHOW_KNOWN_BUGS=1 go test -count 1 -run '^TEST$' PACKAGE
```

Fifteen are fixed, and fifteen are still open and in [the known issues](../docs/known-issues.md). None was not reproducible: each open one fails with its listed symptom.
The tests marked "processes" use the real programs; the others use the simulator or one package. The testers' original scripts were not run again, and times are simulated.

## Fixed

| ID | Test that passes | Evidence and limits |
|---|---|---|
| core4-3 | `TestReturnedDirectoryIsOldOnlyWhereItsReplacementHasServed`, `TestVolumesServeAgainAfterAStartWithoutThem` (processes) | Volumes [stay old](reinstated-directories.md#what-remains) where a replacement had a floor. |
| transport9-1 | `TestReadBehindAnUploadCrossesAShortQueue`, `TestReadsBesideAnUploadKeepTheDownlinkQueueShort` | The second replaces the expected failure. [The bug's file](bugs/lookups-behind-an-upload-ignore-the-size-limit.md) has runs on a shaped link. |
| simulator-35 | `TestReadMeetsItsDeadlineBehindANewFirewallWithAStoppedMember` | The read takes 6.7 to 8.3 s. |
| simulator-38 | `TestRecoveryFinishesInTwoMinutesDespiteOneSlowLiar` | 117 s, against a limit of 120 s |
| simulator-39 | `TestSettleOutlastsTheEpochOfAnotherCommand`, `TestSettleAsksForTheKeyAtOnceBesideASilentMember` | They replace the expected failure, which required [an unsafe deletion](bugs/record-stays-unavailable-after-a-failed-settle.md). |
| KB19 | `TestThreeLargeUpdatesOnSlowLinksFinishWithinAMinute` | 16.8 to 42.5 s |
| KB24 | `TestBurstsOfWritesFinishQuickly` | The burst of updates takes 5.4 s, and 6.5 s beside two silent members. |
| gateway8-2 | `TestDistantPatchesAfterACrashMeetTheDefaultDeadline` | At most 3.4 s |
| gateway5-1 | `TestHotRecordAcceptsEveryPutWithARequestID` | |
| gateway5-2, gateway6-3 | `TestSteadyPlainWritesStarveNoOtherWrite`, `TestPlainWriterDoesNotStarveABurstOfPuts` (processes) | The original test went with the old write protocol. |
| gateway-lead-4 | `TestFiveSmallWritesOfALargeRecordNeedNoMemory` | |
| clients12-lead-2 | `TestFullConnectionsAndLargeWritesFitInTheHeapLimit` | It has the stalled and the large uploads, without the patches. |
| clients15-3b | `TestRestartsDoNotGrowASpoolWithAnUnreadableFile` | |
| import14-1 | `TestBindingHistories`, with "an identified patient moves to the chart of its person" | The history replaces the expected failure. |

## Still open

| ID | Test that fails | Its failure |
|---|---|---|
| storage2-5 | `TestUnreadableManifestsAreNotReplacedAfterTheTimeout` | Every partition is incomplete. |
| keys8-2 | `TestConfirmationRequestsTheRevocationListFromOneSiteAtATime` | 18 concurrent requests ask for the list. |
| KB33 | `TestConcurrentSignaturesStopNoWrite` | The write does not finish. |
| KB25 | `TestSmallestGroupDecidesEveryRecordWithAWriteQuorum` | The read does not finish. |
| storage2-4 | `TestDisksThatFillAfterTheQueryLeaveTheRecordReadable` | The read does not finish. |
| KB22 | `TestSettleEndsAnUndecidedIDWithoutAKey` | `settle` asks for the key. |
| keys16-1 | `TestRecoverUploadsListsOverASlowLink` | Seven servers are not activated. |
| KB30 | `TestSilentLiarDoesNotBlockTheActivation`, `TestMemberThatAlsoRefusesTheCommandsStoresDoesNotProlongAChange` | `cluster activate` exits with 4, and the change keeps waiting. |
| KB35 | `TestOutageCostsAClientWithoutCookiesFewDials` | 60 dials a minute, against a limit of 4 |
| transport-lead-4 | `TestLargeReadMeetsItsDeadlineBesideSmallerReads` | The large read does not succeed. |
| simulator-4 | `TestCheckOfASilentServerDoesNotDelayTheFirstDialOfAnOutage` | No other server is dialed. |
| simulator-31 | `TestRecoveryFinishesInTwoMinutesDespiteLiarsThatTakeTurns` | 151 s, against a limit of 120 s |
| transport8-6 | `TestOpenStoreWritesNothing` | The directory is modified. |
| transport-lead-3 | `TestChangeOfSixSecondsGetsItsTurn` | The update does not succeed within a minute. |
| KB29 | `TestSlowUploadsThatFillTheMemoryDoNotDelayALargeWrite` | The request waits for 56 s. The original test, with 24 uploads, passes. |
