package mutation

// These mutations break the removal of abandoned writes.
func init() {
	const agentFile, serverFile, replicaPackage = "internal/repair/abandoned.go", "internal/protocol/replica/removal.go", "./internal/protocol/replica"
	addMutations([]Mutation{
		{
			Name: "marked-version-counts-in-a-page", File: "internal/protocol/register/evidence.go",
			Old: "p.marked.Contains(p.uncountedCount-1)", New: "false",
			Test: "TestWriteThatAReaderCompletedSurvivesDelayedRemoves",
		},
		{
			Name: "mark-during-a-transfer", File: serverFile, IsBeyondSeeds: true,
			Old: " && !r.mayBeInTransit(now, &pending[index])", New: "",
			Test: "TestLargeValueIsNotMarkedWhileItsOtherCopiesMayBeInTransit", TestPackage: replicaPackage,
		},
		{
			Name: "marked-version-counts-in-a-fetch", File: "internal/protocol/replica/lookup.go",
			Old: "findMarks(pending, reply.Versions)", New: "0",
			Test: "TestSlowWriterCountsNoMarkedCopy",
		},
		{
			Name: "marked-version-counts-in-a-listing", File: "internal/repair/survey.go",
			Old: " && !slices.Contains(c[index].Marked, version)", New: "",
			Test: "TestSettleDoesNotCountAMarkedCopy", IsBeyondSeeds: true,
		},
		{
			Name: "store-keeps-the-mark", File: "internal/protocol/replica/store.go",
			Old: "pending[index].markNumber = 0", New: "",
			Test: "TestWriteThatAReaderCompletedSurvivesDelayedRemoves",
		},
		{
			Name: "remove-accepts-a-later-mark", File: serverFile,
			Old: " || pending[index].markNumber > request.Control.MarkNumber", New: "",
			Test: "TestDuplicateMarkDoesNotReviveACanceledRemove",
		},
		{
			Name: "remove-ignores-the-boot-id", File: serverFile,
			Old: "request.Control.BootID != r.bootID.Load()", New: "false",
			Test: "TestRestartCancelsARemove", IsBeyondSeeds: true,
		},
		{
			Name: "removal-skips-the-wait", File: agentFile,
			Old: "task.Sleep(a.env, catchUpDelay)", New: "",
			Test: "TestSlowWriterCountsNoMarkedCopy",
		},
		{
			Name: "removal-skips-the-second-vote", File: agentFile,
			Old: "page, err := scan.readPage()", New: "page, err := &comparison{excluded: []excludedVersions{r.excludedVersions}}, error(nil)",
			Test: "TestWriteThatCompletesJustAfterTheMarkIsNotRemoved",
		},
		{
			Name: "removal-exclusions", File: agentFile,
			Old: "entries) >= exclusionCount", New: "entries) >= exclusionCount-1",
			Test: "TestWriteThatCompletesJustAfterTheMarkIsNotRemoved",
		},
		{
			Name: "inactive-member-votes-for-a-removal", File: agentFile,
			Old: "listing.State != wire.StateActive || ", New: "",
			Test: "TestWriteThatCompletesJustAfterTheMarkIsNotRemoved", IsBeyondSeeds: true,
		},
		{
			Name: "undecided-record-votes-for-a-removal", File: agentFile,
			Old: "entry.State == wire.StateActive && ", New: "",
			Test: "TestVersionOfAnUndecidedRecordIsNotRemoved", IsBeyondSeeds: true,
		},
		{
			Name: "compaction-drops-a-removal", File: serverFile,
			Old: "r.log.CopyRemoval(entry)", New: "",
			Test: "TestRemovalsAndLaterStoresSurviveCompaction", TestPackage: replicaPackage, IsBeyondSeeds: true,
		},
		{
			Name: "compaction-moves-a-removal-past-a-store", File: serverFile,
			Old: "!isHeld && ", New: "_ = isHeld; ",
			Test: "TestRemovalsAndLaterStoresSurviveCompaction", TestPackage: replicaPackage, IsBeyondSeeds: true,
		},
	})
}
