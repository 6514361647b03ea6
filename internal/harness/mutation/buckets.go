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
		{
			Name: "bucket-hash-omits-pending-versions", File: "internal/protocol/replica/recovery.go",
			Old: "toggleHash(&hashes[record.GetBucket()], record, version, false)", New: "_ = version",
			Test: "TestTargetsThatShareAScanEachGetTheirOwnPendingWrite", IsBeyondSeeds: true,
		},
		{
			Name: "target-skips-the-buckets-of-another", File: "internal/repair/shared_scan.go",
			Old: "own.skipBuckets(current)", New: "own.skipBuckets(summaries.findCurrentBuckets(s.scans[0]))",
			Test: "TestTargetsThatShareAScanEachGetTheirOwnPendingWrite", IsBeyondSeeds: true,
		},
	})
}
