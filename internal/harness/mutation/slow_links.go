package mutation

// These mutations break the waits by which proposers of large values let each other finish on slow links.
func init() {
	const proposal, test = "internal/protocol/conditional/proposal.go", "TestPreemptedSlowProposalWaitsForOneTransfer"
	const testPackage = "./internal/protocol/conditional"
	addMutations([]Mutation{
		{
			Name: "later-slot-ignores-a-transfer", File: proposal, Test: test, TestPackage: testPackage, IsBeyondSeeds: true,
			Old: "p.ballotSlot != p.slot && !isSlowTransfer", New: "p.ballotSlot != p.slot",
		},
		{
			Name: "proposal-yields-during-a-transfer", File: proposal, Test: test, TestPackage: testPackage, IsBeyondSeeds: true,
			Old: " && p.transferDuration <= maxBackoff", New: "",
		},
		{
			Name: "earlier-promise-closes-the-slot", File: proposal, Test: "TestFirstBallotStartsIfTheCompetitorsPromiseVanishes", TestPackage: testPackage, IsBeyondSeeds: true,
			Old: " || promised.Version.Less(p.slot)", New: "",
		},
		{
			Name: "dead-competitor-gets-two-transfers", File: "internal/protocol/conditional/contention.go", Test: test, TestPackage: testPackage, IsBeyondSeeds: true,
			Old: "return transferDuration +", New: "return 2*transferDuration +",
		},
		{
			Name: "first-ballot-preempts-a-transfer", File: "internal/protocol/conditional/contention.go", IsBeyondSeeds: true,
			Test: "TestThreeLargeUpdatesOnSlowLinksFinishWithinAMinute",
			Old:  "estimate <= maxBackoff ||", New: "true ||",
		},
		{
			Name: "first-ballot-waits-for-an-old-round", File: "internal/protocol/conditional/contention.go", IsBeyondSeeds: true,
			Test: "TestFirstBallotOnASlowLinkWaitsOnlyForARecentRound", TestPackage: "./internal/protocol/conditional",
			Old: "> 2*estimate", New: "> time.Hour",
		},
	})
}
