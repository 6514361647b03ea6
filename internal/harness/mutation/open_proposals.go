package mutation

// These mutations break the rules by which agents finish a failed conditional write.
func init() {
	const agentFile = "internal/repair/proposals.go"
	addMutations([]Mutation{
		{
			Name: "server-omits-pending-proposals", File: "internal/protocol/replica/proposals.go", Old: "; !isVisited {", New: "; !isVisited && false {",
			Test: "TestAgentsEndAFailedConditionalWrite", IsBeyondSeeds: true,
		},
		{
			Name: "agent-proposes-its-own-value", File: "internal/protocol/conditional/open_proposal.go", Old: "{ return errNoProposal }", New: "{ return nil }",
			Test: "TestFinishingAProposalAddsNoValue", IsBeyondSeeds: true,
		},
		{
			Name: "agent-ignores-a-suspended-record", File: agentFile, Old: "; isSuspended ||", New: "; isSuspended && false ||",
			Test: "TestAgentFinishesNoProposalDuringASuspension", IsBeyondSeeds: true,
		},
		{
			Name: "agent-ballot-follows-the-map", File: agentFile, Old: "options.Map = e.mapID", New: "",
			Test: "TestAgentFinishesNoProposalDuringASuspension", IsBeyondSeeds: true,
		},
		{
			Name: "agent-ballot-needs-no-space", File: agentFile, Old: "record, 2*valueBytes)", New: "record, 0) && false",
			Test: "TestAgentStartsNoBallotWithoutAWriteQuorum", IsBeyondSeeds: true,
		},
		{
			Name: "one-server-starts-a-ballot", File: agentFile, Old: "!= clusterMap.Thresholds().Vouch", New: "!= 1",
			Test: "TestProposalThatOnlyLiarsListCausesNoBallot", IsBeyondSeeds: true,
		},
		{
			Name: "agent-uses-only-polled-proposals", File: agentFile, Old: "len(truncated) == 0", New: "true",
			Test: "TestAgentFetchesManyOpenProposalsOncePerSweep", IsBeyondSeeds: true,
		},
	})
}
