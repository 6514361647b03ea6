# Changed fault tests: unordered disks and the vote on maps

| Test | Change | Why |
|---|---|---|
| `TestStaleReleasedFileLeavesCurrentDisksInService` (without a second agent), `…BesideAMissingMember`, `…BesideAnOldDisk`, `…InSeveralGroups`, `TestKnownDirectoriesOutvoteAHigherTerm` (now `TestHigherTermOfALiarMarksNoUnorderedDisk`) | They require that the disks are reported and not marked, and that they serve after `accept_unordered_disks`. Before, they required service without it. | [The vote was deleted](../directory-order.md#the-vote-was-deleted). This is a deliberate loss of availability. |
| `TestReleasedFileShowsLateSnapshotsInSeveralGroups` | Requires that no snapshot becomes active, not that one becomes incomplete | The agent no longer marks such a disk. |
| `TestStaleReleasedFileLeavesCurrentDisksInServiceBesideAHigherTerm` | Deleted. It was an expected failure. | It required service without the confirmation. `TestConfirmationActivatesDisputedDirectories` has the same faults. |
| `TestReleasedFileShowsSnapshotsOfReplacedDisksBesideAFalseSupporter`, `…AfterTheAgentsRestart` | No longer expected failures | Fixed |
