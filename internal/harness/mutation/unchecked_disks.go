package mutation

// These mutations break the rules for old disks outside an agent's catch-up.
func init() {
	addMutations([]Mutation{
		{
			Name: "change-compares-unchecked-disks", File: "internal/repair/catchup_pass.go",
			Old: "allowsRecovering: !p.catchUp.agent.usesOnlyActiveSources", New: "allowsRecovering: true",
			Test: "TestChangeActivatesNoMemberFromUncheckedDisks", IsBeyondSeeds: true,
		},
		{
			Name: "mark-lifts-the-minimum-epoch", File: "internal/protocol/replica/recovery.go",
			Old: "r.markAllReturned()", New: "",
			Test: "TestOldDisksThatMissedARecoveryKeepTheirCopies", IsBeyondSeeds: true,
		},
		{
			Name: "change-reads-unchecked-disks", File: "internal/repair/catchup_pass.go",
			Old: "rule.RecoveringSources = allowsRecovering", New: "rule.RecoveringSources = true",
			Test: "TestChangeDecidesNoRecordWithUncheckedDisks", IsBeyondSeeds: true,
		},
	})
}
