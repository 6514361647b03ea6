# Changed fault tests: final erasures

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
| `TestRestoreOfAnEarlierBackupOpensNoClosedChart`, `TestAcceptedDataLossOpensNoClosedChart` | New, with the log of closed charts | lost-closure | Stricter, but the fix is partial. A whole restore into another cluster that has a record still opens the chart. The review found no way to destroy a value or to close another chart; [the diagnosis](../bugs/restore-loses-the-closing-of-a-chart.md) has what remains. |
