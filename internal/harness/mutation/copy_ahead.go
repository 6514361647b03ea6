package mutation

// These mutations make a correct new member look faulty. Fewer than one seed in a million has such a schedule.
func init() {
	const discardTest = "TestNewMemberDiscardsAVersionThatARecoveryDropped"
	addMutations([]Mutation{
		{
			Name: "copy-ahead-is-trusted", File: "internal/repair/catchup_pass.go", Test: discardTest, IsBeyondSeeds: true,
			Old: "result.Version.Less(found.unconfirmed)", New: "false",
		},
		{
			Name: "discarded-copy-stays-in-the-log", File: "internal/protocol/replica/membership.go", IsBeyondSeeds: true,
			Test: "TestDiscardedCopyAheadDoesNotReturnBeforeTheActivation", TestPackage: "./internal/protocol/replica",
			Old: "r.deletedAt[index] = clusterMap.Epoch", New: "",
		},
		{
			Name: "change-blames-after-one-attempt", File: "internal/repair/catchup.go", IsBeyondSeeds: true,
			Test: "TestChangeDoesNotBlameAMemberThatAnAgentActivatedFirst",
			Old:  "supplied, _ = agent.attemptCatchUps(servers)", New: "supplied = servers",
		},
		{
			Name: "discard-keeps-the-boot-id", File: "internal/protocol/replica/membership.go", IsBeyondSeeds: true,
			Test: "TestRemoveWithoutAMarkEmptiesOnlyAnIncompletePartition", TestPackage: "./internal/protocol/replica",
			Old: "r.bootID.Store(r.options.Random())\n\tp.markIncomplete()", New: "p.markIncomplete()",
		},
		{
			Name: "active-member-discards", File: "internal/protocol/replica/membership.go", IsBeyondSeeds: true,
			Test: "TestRemoveWithoutAMarkEmptiesOnlyAnIncompletePartition", TestPackage: "./internal/protocol/replica",
			Old: "p.getRecordState(request.Record) != wire.StateIncomplete || ", New: "",
		},
	})
}
