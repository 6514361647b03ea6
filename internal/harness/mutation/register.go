package mutation

// These mutations break the rules of a read or a write.
func init() {
	addMutations([]Mutation{
		{
			Name: "inspections-are-ignored", File: "internal/protocol/wire/inspection.go",
			Old: "return r.MissedByNumber != 0 &&", New: "return false &&",
			Test: "TestWriterWithAStoppedClockCountsNoLostCopy",
		},
		{
			Name: "commit-claims", File: "internal/protocol/register/decision.go",
			Old: "claimants.Len() >= e.thresholds.Vouch", New: "claimants.Len() >= e.thresholds.Vouch-1",
		},
		{
			Name: "catch-up-read-recovering-sources", File: "internal/protocol/register/sources.go",
			Old: "thresholds.GetRecoveryExclusion()", New: "thresholds.Exclusion",
		},
		{
			Name: "incomplete-member-is-a-source", File: "internal/protocol/register/sources.go",
			Old: "maxState = wire.StateActive", New: "maxState = wire.StateIncomplete",
			Test: "TestSourceThatLosesItsDiskDuringACatchUpExcludesNothing",
		},
		{
			Name: "incomplete-member-counts-toward-quorum", File: "internal/protocol/register/sources.go",
			Old: "state != wire.StateIncomplete ||", New: "state <= wire.StateIncomplete ||",
			Test: "TestIncompleteHolderCountsOnlyIfTheCatchUpAllowsIt", TestPackage: "./internal/protocol/register",
		},
	})
}
