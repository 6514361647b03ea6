package mutation

// These mutations break the protection of copies that no recovery has read.
func init() {
	addMutations([]Mutation{
		{
			Name: "restore-overwrites-returned-disks", File: "internal/protocol/replica/returned_disk.go",
			Old: " && request.IsRecovery", New: "",
			Test: "TestReturnedDisksDisputeAHigherRestoredVersion", IsBeyondSeeds: true,
		},
		{
			Name: "restored-version-outranks-returned-disks", File: "internal/repair/survey_sources.go",
			Old: "version.Sequence > 0 &&", New: "false &&",
			Test: "TestReturnedDisksDisputeAHigherRestoredVersion", IsBeyondSeeds: true,
		},
		{
			Name: "silent-member-ends-a-suspension", File: "internal/repair/restore.go",
			Old: "return recovery.IsAwaitingRestore()", New: "return false",
			Test: "TestSilentMemberKeepsAPartitionSuspended", IsBeyondSeeds: true,
		},
		{
			Name: "resumption-frees-unread-copies", File: "internal/protocol/replica/returned_disk.go",
			Old: "if r.awaitsRecovery(index) &&", New: "if false &&",
			Test: "TestUnreadCopiesOutlastTheSuspension", IsBeyondSeeds: true,
		},
		{
			Name: "damaged-disk-refuses-the-resumption", File: "internal/protocol/replica/returned_disk.go",
			Old: "!r.partitions[index].isReturned &&", New: "false &&",
			Test: "TestDiskThatIsDamagedDuringASuspensionNeedsNoOperator", IsBeyondSeeds: true,
		},
		{
			Name: "recovered-disk-stays-returned", File: "internal/protocol/replica/recovery.go",
			Old: "p.hadReadErrors, p.isReturned = false, false", New: "p.hadReadErrors = false",
			Test: "TestDiskThatARecoveryHasReadNeedsNoOperatorAfterDamage", IsBeyondSeeds: true,
		},
		{
			Name: "restart-forgets-a-returned-disk", File: "internal/protocol/replica/metadata.go",
			Old: "if p.isReturned {", New: "if false {",
			Test: "TestUnreadCopiesOutlastARestartAndTheSuspension", IsBeyondSeeds: true,
		},
		{
			Name: "unreadable-disk-is-not-returned", File: "internal/protocol/replica/membership.go",
			Old: " || p.isOnlyUnreadable {", New: " {",
			Test: "TestUnreadableDirectoryThatMissedARecoveryKeepsItsCopies", IsBeyondSeeds: true,
		},
		{
			Name: "agent-activates-unread-copies", File: "internal/protocol/replica/returned_disk.go",
			Old: "role != pki.RoleAdmin &&", New: "false &&",
			Test: "TestAgentActivatesNoUnreadCopy", IsBeyondSeeds: true,
		},
		{
			Name: "unreadable-copies-are-unprotected", File: "internal/protocol/replica/returned_disk.go",
			Old: " || p.hadReadErrors", New: "",
			Test: "TestUnreadableCopiesOnReturnedDisksAwaitARecovery", IsBeyondSeeds: true,
		},
		{
			Name: "summary-omits-unreadable-copies", File: "internal/protocol/replica/returned_disk.go",
			Old: "summary.RecordCount = 1", New: "summary.RecordCount = 0",
			Test: "TestUnreadableCopiesOnReturnedDisksAwaitARecovery", IsBeyondSeeds: true,
		},
		{
			Name: "membership-changes-during-a-suspension", File: "internal/admin/membership/guards.go",
			Old: "if keepsMembers ||", New: "if true || keepsMembers ||",
			Test: "TestOnlyAddressesChangeDuringTheSuspensionOfARecovery", IsBeyondSeeds: true,
		},
		{
			Name: "change-misses-the-end-of-a-suspension", File: "internal/admin/membership/apply.go",
			Old: "if err := c.checkConflict(); err != nil { // A suspension", New: "if err := error(nil); err != nil { // A suspension",
			Test: "TestChangeContinuesIfTheSuspensionEndsBeforeItsFirstStep", IsBeyondSeeds: true,
		},
		{
			Name: "activation-follows-a-failed-dispute", File: "internal/repair/recover.go",
			Old: "if len(failedIDs) == 0 {", New: "if true {",
			Test: "TestRecoverActivatesNoReturnedDiskBeforeTheDispute", IsBeyondSeeds: true,
		},
		{
			Name: "agent-ends-a-dispute", File: "internal/protocol/replica/returned_disk.go",
			Old: "r.keepDisputes(&control)", New: "",
			Test: "TestLateActivationOfAnAgentEndsNoDispute", IsBeyondSeeds: true,
		},
		{
			Name: "change-activates-unread-copies", File: "internal/repair/catchup.go",
			Old: "recovery.CountSuspendedPartitions() > 0", New: "false",
			Test: "TestChangeActivatesNoUnreadCopy", IsBeyondSeeds: true,
		},
		{
			Name: "recover-accepts-the-previous-release", File: "internal/repair/recover_generation.go",
			Old: "cmp.Or(p.checkReleases(), ", New: "cmp.Or(",
			Test: "TestLossyRecoveryRefusesAMemberOfThePreviousRelease", IsBeyondSeeds: true,
		},
		{
			Name: "recover-sends-plain-stores", File: "internal/repair/survey.go",
			Old: "= g.isRecovery &&", New: "= false &&",
			Test: "TestRecoverStoresOnAReturnedDisk", IsBeyondSeeds: true,
		},
		{
			Name: "recoveries-share-an-id", File: "internal/repair/recover_generation.go",
			Old: "r.env.Random()", New: "1",
			Test: "TestMapOfAnotherRecoveryEndsNoSuspension", IsBeyondSeeds: true,
		},
	})
}
