package mutation

// These mutations break the comparison of buckets in a catch-up.
func init() {
	addMutations([]Mutation{
		{
			Name: "bucket-sources", File: "internal/repair/buckets.go",
			Old: "s.rule.isEnough(equal)", New: "equal.activeCount+equal.recoveringCount >= s.rule.Exclusion",
		},
		{
			Name: "undecided-bucket-is-skipped", File: "internal/repair/buckets.go",
			Old: "own.UndecidedCount == 0 && ", New: "", BreaksProgress: true,
		},
	})
}
