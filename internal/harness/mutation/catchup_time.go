package mutation

// This mutation only delays a catch-up, which random runs allow.
func init() {
	addMutations([]Mutation{
		{
			Name: "active-sources-are-awaited-twice", File: "internal/repair/comparison.go", Old: "!c.hasAllReplies", New: "true",
			Test: "TestCatchUpSkipsAReadThatActiveSourcesCannotDecide", IsBeyondSeeds: true,
		},
	})
}
