package mutation

// These mutations break the waits by which proposers of large values let each other finish on slow links.
func init() {
	const proposal, test = "internal/protocol/conditional/proposal.go", "TestContendingLargeValuesFinishOnSlowLinks"
	addMutations([]Mutation{
		{
			Name: "later-slot-ignores-a-transfer", File: proposal, Test: test, IsBeyondSeeds: true,
			Old: "p.ballotSlot != p.slot && !isSlowTransfer", New: "p.ballotSlot != p.slot",
		},
		{
			Name: "proposal-yields-during-a-transfer", File: proposal, Test: test, IsBeyondSeeds: true,
			Old: " && p.transferDuration <= maxBackoff", New: "",
		},
		{
			Name: "dead-competitor-gets-two-transfers", File: "internal/protocol/conditional/contention.go", Test: test, IsBeyondSeeds: true,
			Old: "return transferDuration +", New: "return 2*transferDuration +",
		},
	})
}
