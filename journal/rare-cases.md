# Rare cases that the manual omits

The manual states each rule and its reason. This entry keeps the exact behavior in cases that few users meet, as of release 0.6.0. Each section names the page that it extends.

## Testing: schedules that break simpler rules

These schedules break simpler catch-up and membership rules. All are in harness/simulation.

| Schedule | Test |
|---|---|
| Liars show a partial write only to the agent | `TestCatchUpWritesBackBeforeItCommits` |
| A restored server agrees with the lagging servers and the liars | `TestRestoredServerIsNotItsOwnFifthSource` |
| The same five agree with a wiped server | `TestRestoredServerIsNotTheFifthSourceOfAWipedOne` |
| A source loses its disk during a catch-up | `TestSourceThatLosesItsDiskDuringACatchUpExcludesNothing` |
| Corruption is found while an `Activate` is in flight | `TestActivateIsIgnoredAfterCorruptionIsFound` |
| All servers lose power with partial writes, and b stay silent | `TestUndecidedRecordDoesNotBlockItsPartition` |
| A 4 MiB write takes longer than an acknowledgement counts | `TestLargeWriteThatOutlastsTheAckWindowIsNotResent` |
| A Store awaits fsync while its server installs a new map | `TestStoreAwaitingFsyncIsNotAcknowledgedUnderANewMap` |
| A server misses both its removal and its return | `TestServerThatMissedItsRemovalAndReturnCatchesUp` |
| A writer hears the departing member, and then its replacement | `TestWriterAddsUpNoAcknowledgementsOfTwoEpochsOrBallots` |
| The new member acknowledges while the old group can still answer | `TestNewMemberDoesNotCountBeforeTheOldGroupHasTheMap` |
| A server confirms a new map and is restored to the old one | `TestConfirmationOfANewMapExpires` |
| Wiped servers return to an old map and acknowledge a paused agent's write-back | `TestWipedMembersGetNoFloorInAnOldEpoch` |
| A catch-up's Commit is lost while an old read waits | `TestServerIsNotActivatedBeforeItHasCommitted` |
| A write completes while agents remove it | `TestWriteThatAReaderCompletedSurvivesDelayedRemoves`, `TestSlowWriterCountsNoMarkedCopy`, `TestWriteThatCompletesJustAfterTheMarkIsNotRemoved`, `TestDuplicateMarkDoesNotReviveACanceledRemove` |
| Abandoned writes fill the pending lists | `TestFullPendingListsBlockNoWrite` |
| A member claims for ever that it has not caught up | `TestLiarsDoNotBlockAMembershipChange` |
| Silent servers return with a version that `settle` rejected | `TestRejectedVersionNeverReplacesTheChoice` |
| The choice of a failed `settle` returns after the rerun | `TestWritesOfAFailedSettleDoNotReturnAfterTheRerun` |
| A call outlasts `settle` or `recover` | `TestWriterPausedAcrossSettleDoesNotSucceed`, `TestEditPausedAcrossALossyRecoveryReplacesNoLaterEdit`, `TestBlindWritePausedAcrossARecoveryReplacesNoLaterEdit` |
| A server returns with a version that `recover` dropped | `TestDirectoryThatMissedARecoveryStaysOutOfService` |
| One survivor holds an acknowledged write, and liars deny it | `TestRecoverKeepsAWriteThatOneSurvivorHolds` |
| A read spans a `recover` that loses the version which it has seen | `TestLostVersionIsNotWrittenBackOverANewerWrite` |
| A departing member lacks a write of the new epoch | `TestDepartingMemberExcludesNothing` |
| A liar replaces a liar, and both support a forgery | `TestDepartingAndJoiningMemberAreOneVoter` |

## Restore: deletions without a key

`settle ID --delete` can delete a record whose key nobody knows. Its tombstone has only the record ID, and does not count toward a backup's checksum.
Another cluster has other record IDs, so restore must search the target for the key, and then applies the [usual rules](../docs/export-and-restore.md#which-values-a-restore-replaces).
The search needs `admin.toml`, and reads every record of the target up to twice. A restore into the backup's own cluster needs no search, unless it has `--overwrite`.
A restore with only `--key` ignores these deletions, and they do not count as the match of a `--prefix`.

If the target lacks the key, restore lists the deletion in the record `maskstore/import/keyless-deletions`, so that no older backup of any cluster brings the value back.
The target's own backups carry the deletion until the deleted record is written again.

If that list is damaged, every restore fails. Remove it with `restore --overwrite --key maskstore/import/keyless-deletions FILE`,
and then restore your backups again, the newest one last.

Restore writes the backup's records and then exits with 1 if it cannot tell whether a deletion applies:

| Cause | Remedy |
|---|---|
| Another cluster's backup carries deletions and omits records, or its list of deletions is damaged or omitted | Restore a complete backup that has the deletions too. If that one is earlier, a suspension remains until `recover --accept-data-loss`. |
| The first conditional write of a record was interrupted before its key became readable, and the backup does not have that record | Repeat the interrupted restore or write, and then this restore. |
| A record of the target does not decrypt, and may be the deleted one | Install its value key or delete it, and repeat the restore. |

## Import: which conflict a restore opens

| Restore writes | The conflict's resource |
|---|---|
| A whole backup into another cluster, where the source has not imported | `ledger` until the restore has finished |
| The same, but a list keeps a value other than the backup's | `lists` |
| The same, but the backup is incomplete, overlapped an import of the source, or has a format version below 3 | `ledger` |
| The same, after a `--key` or `--prefix` of another backup | `ledger` |
| A patient's record, if the ledger is older than the backup's, or clients could write after a `recover` that followed the backup | `ledger` |
| One of the source's [own records](../docs/import-conflicts.md#imports-own-records), in any other case | `ledger` |
| A patient's record, in any other case where the source may have imported since the backup | `lists` |

## Certificates: a large or nearly full revocation list

In the last 64 KiB, the list omits the site's keys, so `cert issue` refuses those keys only if their certificates are in `admin/issued/`. The next revocation with enough capacity adds them.

A large list is slow to transfer. The administrator sends only the new entries, but a server that has missed a revocation needs the whole list, so pass a longer `--timeout` on a slow link.
Clients download the whole list after each change. After a reboot, a client asks every site for it at once. If its own list exceeds 64 KiB, it first gives a single server up to 5 s.

A restored administrator's directory can sign a list that is too large to merge with the servers' list. Agents then activate no server that lacks an entry of theirs,
or whose group mostly has the other list, and `recover` and `settle` refuse to run. Repeat `cert revoke`, which signs the union of both lists.
