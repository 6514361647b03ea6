# Changed fault tests: final erasures

A new erasure is final, so no test can write its key again. `bulktest.UseUnsignedTombstones` makes an erasure store what release 0.7.0 did.

| Test | Change | Why |
|---|---|---|
| The tests of `fhirimport` that use `newNoteCluster` or `newUnsignedErasureFixture`, those of `erase_log_test.go`, and `TestErasedPatientNamesEveryList` | They erase with unsigned tombstones. Their steps and expectations are unchanged. | They are about writes after an erasure, which only stored data can still have. `erase_final_test.go` has the signed cases. |
| `TestNoSequenceOfCommandsReturnsAnErasedValue` | Even seeds sign their erasures, and add a failed write that `settle` has chosen. Odd seeds are unchanged. It has twice the seeds. | Both kinds of erasure exist. |
| `TestNoRestoreReturnsAnErasedChart` | It runs with both kinds. | The same |
| `TestArchiveThatHasMissedAnErasureServesNoErasedValue`, `TestNoSequenceOfErasuresAndOldVolumesServesAnErasedValue`, `TestRecoverWithAnOlderLogOfErasuresDeletesNoNewValue`, `TestRepetitionAdoptsAnErasureThatPrecedesEveryValue`, `TestVolumeThatHasMissedARepetitionIsOutdated`, `TestErasureKeepsTheNewHistoryOfAnotherPendingKey` | They erase with unsigned tombstones, and are otherwise unchanged. | They write the erased key again. |
| `TestRecoverRepeatsErasuresBeforeItAdmitsClients` | Its last write must fail with `ErrErased`, instead of surviving a second `recover`. | The erasure is final. |
| `TestModifiedClientReadsNoErasedValueFromAnOutdatedArchive`, `TestArchivesDestroyAChosenUndoLogOfAnErasedPatient` | They are no longer expected to fail. | Fixed |
| `TestImportThatPausesDuringAnErasureWritesNoErasedList` | The paused import may also stop with `ErrErased`. | The servers now refuse its write. Its repetition must still succeed. |
| The tests of `revert_persons_test.go` | Their writes of another person declare a correction. | The client refuses those otherwise. |
| `TestMissingImportedListIsNoEmptyResult`, `TestListThatHasLostItsImportedEntriesIsNoAnswer` | A `Patient` after a deletion is a declared correction, and one in an erased chart is refused. | The guard, and final erasures |
| `TestChangeResumedAfterItsClosingEpochNeedsAChoiceForTheRemovedSite` | It is no longer expected to fail. Its closing map names the site. | Fixed |
| `TestClientCannotOverwriteTheFleetUpdateOfAnotherHost`, `TestCallsThatKeepAValueExcludeUnfinishedWrites` | The first is no longer expected to fail. In both, the administrator prepares the ballot of the host's record. | A client may no longer prepare it. |
| `TestRestoreTakesNoFailedWriteOfAFastClockForALaterOne` | The liar's case is no longer expected to fail. It has five further cases. | Fixed |
| `TestSlowServerClocksDoNotMisdateAVersionWhileTheArchiveIsStopped` | It is now `TestWrongServerClocks…`, with up to ten wrong clocks, and is no longer expected to fail. | Fixed |
| `TestNoSequenceOfFaultsGivesAWrongChart` | Its client also tries to replace a chart's person. | Stricter |
