package mutation

// These mutations drop the summary of a slow member although the result depends on it.
func init() {
	addMutations([]Mutation{
		{
			Name: "catch-up-drops-slow-sources", File: "internal/repair/summary.go",
			Old: "return !rule.isEnough(replied) &&", New: "return false &&",
			Test: "TestCatchUpWaitsForTheSummariesOfSlowSources", IsBeyondSeeds: true,
		},
		{
			Name: "restore-drops-a-slow-member", File: "internal/repair/restore.go",
			Old: "row[member] == nil &&", New: "member < 0 &&",
			Test: "TestSlowMemberKeepsNoPartitionSuspended", IsBeyondSeeds: true,
		},
		{
			Name: "closing-epoch-drops-a-slow-member", File: "internal/repair/summary.go",
			Old: " && row.countMatches(matches) >= expectedCount", New: "",
			Test: "TestClosingEpochWaitsForTheSummariesOfASlowMember", IsBeyondSeeds: true,
		},
	})
}
