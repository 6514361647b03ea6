package mutation

// These mutations let a log prove that a request had no effect, although a recovery has lost its entry.
func init() {
	addMutations([]Mutation{
		{
			Name: "log-hides-a-gap", File: "internal/protocol/conditional/log_gap.go",
			Old: "previous.Sequence > 0 &&", New: "false &&",
			Test: "TestRequestWhoseLogIsLostHasAnUnknownOutcomeAfterAnotherWrite", TestPackage: "./internal/protocol/conditional", IsBeyondSeeds: true,
		},
		{
			Name: "request-trusts-another-history", File: "internal/protocol/conditional/log_gap.go",
			Old: "return version.Sequence > 0 &&", New: "return false &&",
			Test: "TestRequestInARestoredValueHasAnUnknownOutcome", TestPackage: "./internal/protocol/conditional", IsBeyondSeeds: true,
		},
	})
}
