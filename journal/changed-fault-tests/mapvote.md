# Changed fault tests: unordered disks and the vote on maps

| Test | Change | Why | Verdict of a model-run second reader |
|---|---|---|---|
| `TestStaleReleasedFileLeavesCurrentDisksInService` (without a second agent), `…BesideAMissingMember`, `…BesideAnOldDisk`, `…InSeveralGroups`, `TestKnownDirectoriesOutvoteAHigherTerm` (now `TestHigherTermOfALiarMarksNoUnorderedDisk`) | They require that the disks are reported and not marked, and that they serve after `accept_unordered_disks`. Before, they required service without it. | [The vote was deleted](../directory-order.md#the-vote-was-deleted). This is a deliberate loss of availability. | Weaker in availability: the current disks need an operator's confirmation. The deleted mechanism justifies that, and the manual states it. The tests newly require the report, and that no disk is marked. |
| `TestReleasedFileShowsLateSnapshotsInSeveralGroups` | Requires that no snapshot becomes active, not that one becomes incomplete | The agent no longer marks such a disk. | As strict for safety, because no snapshot may ever have an active partition. Weaker for progress, because nothing requires a refill. The deleted mechanism justifies that. |
| `TestStaleReleasedFileLeavesCurrentDisksInServiceBesideAHigherTerm` | Deleted. It was an expected failure. | It required service without the confirmation. `TestConfirmationActivatesDisputedDirectories` has the same faults. | Justified. The other test has the same faults, and it asserts more. |
| `TestReleasedFileShowsSnapshotsOfReplacedDisksBesideAFalseSupporter`, `…AfterTheAgentsRestart` | No longer expected failures | Fixed | Stricter. The bodies are unchanged. |
| `TestConcurrentSignaturesStopNoWrite` | No longer an expected failure | Fixed by [the vote](../map-vote.md) | Stricter. The body is unchanged. |
| The simulated administrator (`startChange`) | Repeats `Apply` after `ErrConflict`, if an earlier change has run | The sites may have decided a step of a killed run, which the next run learns only in its own vote. The runbook says to run the command again. | Slightly weaker: after the first change of a run, no `ErrConflict` is a violation, even a needless one. The vote justifies a repetition, and the change must still finish. |
| The simulated administrator, while every voter lies (added by the second reader) | `ErrFork` and `ErrConflict` are no violations | Those seeds force forks. | As strict. It applies only to the new seeds with `controlsAllVotes`, which still check every answer. |
| `TestBucketsServeTheAgentsOfThePreviousRelease` (added by the second reader) | Deleted | The buckets served only agents older than release 0.7.0, and were deleted. | Justified by the deleted mechanism |
| `TestContendingEditsBesideFaultsBlockNoReads` (added by the second reader) | Unchanged, but the agents' interval of 15 s was chosen because the test failed with 10 s | See [the cause](../map-vote.md#a-constant-that-was-chosen-to-pass-a-test). | Not acceptable: that is the same as changing the seed. The main cause is now fixed, and the rest is a known issue. |
