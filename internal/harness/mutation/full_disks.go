package mutation

// These mutations break the Query, and let full disks stop reads.
func init() {
	addMutations([]Mutation{
		{
			Name: "query", File: "internal/protocol/register/write.go",
			Old: "counter, isDetermined := thresholds.SelectCounter(w.counters)\n\tswitch {\n\tcase !isDetermined || !w.canReachWriteQuorum():",
			New: "thresholds.Exclusion--\ncounter, isDetermined := thresholds.SelectCounter(w.counters)\nswitch {\ncase !isDetermined:",
		},
		{
			Name: "writer-ignores-full-disks", File: "internal/protocol/register/write.go", Old: "!reply.HasSpaceFor(w.options.SealedBytes)", New: "false",
			Test: "TestRefusedPutLeavesItsRecordReadable", BreaksProgress: true, IsBeyondSeeds: true,
		},
		{
			Name: "proposal-uses-the-reserve-for-write-backs", File: "internal/protocol/replica/space.go", Old: "&& !isProposal {", New: "|| isProposal {",
			Test: "TestRefusedConditionalWriteLeavesItsRecordReadable", BreaksProgress: true, IsBeyondSeeds: true,
		},
		{
			Name: "full-manifest-fails-the-storage", File: "internal/storage/file.go", Old: "errors.Is(err, syscall.ENOSPC)", New: "errors.Is(err, syscall.EROFS)",
			Test: "TestRevocationOnAFullDiskAppliesAndIsSavedLater", TestPackage: "./internal/protocol/replica", BreaksProgress: true, IsBeyondSeeds: true,
		},
	})
}
