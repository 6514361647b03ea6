package mutation

// These mutations break the comparison of buckets in a catch-up.
func init() {
	addMutations([]Mutation{
		{
			Name: "bucket-sources", File: "internal/repair/scan/buckets.go",
			Old: "s.Rule.IsEnough(equal)", New: "equal.ActiveCount+equal.RecoveringCount >= s.Rule.Exclusion",
		},
		{
			Name: "undecided-bucket-is-skipped", File: "internal/repair/scan/buckets.go",
			Old: "own.UndecidedCount == 0 && ", New: "", BreaksProgress: true,
		},
	})
}
