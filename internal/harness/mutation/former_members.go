package mutation

// These mutations break the protection of a former member's returned disk.
func init() {
	addMutations([]Mutation{
		{
			Name: "former-member-is-unprotected", File: "internal/protocol/replica/returned_disk.go",
			Old: " || r.isFormerMember(index)", New: "",
			Test: "TestFormerMembersReturnedDiskAwaitsARecovery", IsBeyondSeeds: true,
		},
		{
			Name: "full-former-member-fails-its-storage", File: "internal/protocol/replica/former_member.go",
			Old: "false, r.saveOrDeferMetadata", New: "false, r.saveMetadata",
			Test: "TestFormerMemberOnAFullDiskSavesReadPartitionsLater", TestPackage: "./internal/protocol/replica", IsBeyondSeeds: true,
		},
		{
			Name: "former-member-stays-unread", File: "internal/protocol/replica/former_member.go",
			Old: "p.isReturned, p.hadRecordsAtOpening = false, false", New: "p.isReturned = false",
			Test: "TestSurvivingFormerMemberNeedsNoSecondRecovery", IsBeyondSeeds: true,
		},
		{
			Name: "former-member-has-no-minimum-epoch", File: "internal/protocol/replica/membership.go",
			Old: "p.mayHaveRecords() &&", New: "false &&",
			Test: "TestFormerMemberRefusesTheEndOfASuspensionThatItMissed", IsBeyondSeeds: true,
		},
		{
			Name: "unreadable-former-member-is-unprotected", File: "internal/protocol/replica/open.go",
			Old: " || r.isFormerMember(uint32(index))", New: "",
			Test: "TestFormerMembersUnreadableCopiesAwaitARecovery", IsBeyondSeeds: true,
		},
		{
			Name: "recover-skips-former-members", File: "internal/repair/recover.go",
			Old: "0, r.hasUnreadCopies(partition)", New: "0, false",
			Test: "TestFormerMembersReturnedDiskAwaitsARecovery", IsBeyondSeeds: true,
		},
		{
			Name: "restored-version-outranks-a-former-member", File: "internal/repair/survey_sources.go",
			Old: " && !slices.Contains(g.unreadCopies[g.partition], g.servers[member].ID)", New: "",
			Test: "TestFormerMembersReturnedDiskDisputesAHigherRestoredVersion", IsBeyondSeeds: true,
		},
		{
			Name: "restart-makes-a-former-member-unread", File: "internal/protocol/replica/open.go",
			Old: "!p.wasRead", New: "true",
			Test: "TestFormerMembersRestartDisputesNoRecord", IsBeyondSeeds: true,
		},
		{
			Name: "former-member-stays-read-after-a-missed-recovery", File: "internal/protocol/replica/membership.go",
			Old: "(hasMissedRecovery || omitsSuspension", New: "(omitsSuspension",
			Test: "TestFormerMembersCopiesAreUnreadAfterItMissesARecovery", IsBeyondSeeds: true,
		},
		{
			Name: "unreadable-former-copies-stay-read", File: "internal/protocol/replica/former_member.go",
			Old: " && !p.hadReadErrors", New: "",
			Test: "TestFormerMembersDiscardedUnreadableCopiesAreUnreadAfterARestart", IsBeyondSeeds: true,
		},
	})
}
