# Changed fault tests: unordered disks and the vote on maps

| Test | Change | Why |
|---|---|---|
| `TestStaleReleasedFileLeavesCurrentDisksInService` (without a second agent), `…BesideAMissingMember`, `…BesideAnOldDisk`, `…InSeveralGroups`, `TestKnownDirectoriesOutvoteAHigherTerm` (now `TestHigherTermOfALiarMarksNoUnorderedDisk`) | They require that the disks are reported and not marked, and that they serve after `accept_unordered_disks`. Before, they required service without it. | [The vote was deleted](../directory-order.md#the-vote-was-deleted). This is a deliberate loss of availability. |
| `TestReleasedFileShowsLateSnapshotsInSeveralGroups` | Requires that no snapshot becomes active, not that one becomes incomplete | The agent no longer marks such a disk. |
| `TestStaleReleasedFileLeavesCurrentDisksInServiceBesideAHigherTerm` | Deleted. It was an expected failure. | It required service without the confirmation. `TestConfirmationActivatesDisputedDirectories` has the same faults. |
| `TestReleasedFileShowsSnapshotsOfReplacedDisksBesideAFalseSupporter`, `…AfterTheAgentsRestart` | No longer expected failures | Fixed |
| `TestConcurrentSignaturesStopNoWrite` | No longer an expected failure | Fixed by [the vote](../map-vote.md) |
| The simulated administrator (`startChange`) | Repeats `Apply` after `ErrConflict`, if an earlier change has run | The sites may have decided a step of a killed run, which the next run learns only in its own vote. The runbook says to run the command again. |
