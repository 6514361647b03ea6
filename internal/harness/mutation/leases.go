package mutation

// These mutations let a ticket expire too early or too late.
func init() {
	addMutations([]Mutation{
		{
			Name: "ticket-is-not-renewed-during-a-step", File: "internal/protocol/conditional/lease.go", IsBeyondSeeds: true,
			Test: "TestUpdateWithASlowChangeKeepsItsTurn",
			Old:  "int(count))", New: "0*int(count))",
		},
		{
			Name: "renewals-ignore-earlier-steps", File: "internal/protocol/conditional/lease.go", IsBeyondSeeds: true,
			Test: "TestUpdateWithASlowChangeKeepsItsTurn",
			Old:  "2*t.longestStep", New: "0",
		},
		{
			Name: "hung-change-keeps-its-turn", File: "internal/protocol/conditional/lease.go", IsBeyondSeeds: true,
			Test: "TestChangeThatHangsLosesItsTurn",
			Old:  "2*t.longestStep", New: "time.Hour",
		},
		{
			Name: "pause-prolongs-the-lease", File: "internal/protocol/conditional/lease.go", IsBeyondSeeds: true,
			Test: "TestStallDoesNotProlongTheLeaseOfACrashedWriter",
			Old:  "leaseStepCount*t.shortestRoundTrip", New: "leaseStepCount*t.stepDuration",
		},
	})
}
