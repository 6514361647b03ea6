package mutation

// These mutations break the comparison of sketches in a catch-up.
func init() {
	const (
		verdictFile    = "internal/repair/verdict/sketches.go"
		verdictPackage = "./internal/repair/verdict"
		verdictTest    = "TestSketchesProveARecordByTheRuleOfSummaries"
	)
	addMutations([]Mutation{
		{
			Name: "sketch-sources", File: verdictFile, Test: "TestLiarsThatCopyTheTargetsSketchHideNoWrite",
			Old: "rule.IsEnough)", New: "func(t Tally) bool { return t.ActiveCount+t.RecoveringCount >= rule.Exclusion })",
		},
		{
			Name: "undecided-record-is-not-listed", File: verdictFile, BreaksProgress: true, Test: verdictTest, TestPackage: verdictPackage,
			Old: "r[target].Control.Sketch.UndecidedIDs)", New: "nil)",
		},
	})
}
