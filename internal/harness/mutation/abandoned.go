package mutation

// These mutations break the removal of abandoned writes.
func init() {
	const (
		agentFile  = "internal/repair/agent/abandoned.go"
		serverFile = "internal/protocol/replica/removal.go"
	)
	addMutations([]Mutation{
		{
			Name: "marked-version-counts-in-a-page", File: "internal/protocol/register/evidence.go",
			Old: "p.marked.Contains(p.uncountedCount-1)", New: "false",
			Test: "TestWriteThatAReaderCompletedSurvivesDelayedRemoves",
		},
		{
			Name: "marked-version-counts-in-a-fetch", File: "internal/protocol/replica/lookup.go",
			Old: "(isPending && pending[index].markNumber != 0)", New: "(isPending && index < 0)",
			Test: "TestSlowWriterCountsNoMarkedCopy",
		},
		{
			Name: "store-keeps-the-mark", File: "internal/protocol/replica/store.go",
			Old: "p.pending.Get(record)[index].markNumber = 0", New: "_ = index",
			Test: "TestWriteThatAReaderCompletedSurvivesDelayedRemoves",
		},
		{
			Name: "remove-accepts-a-later-mark", File: serverFile,
			Old: " || pending[index].markNumber > request.Control.MarkNumber", New: "",
			Test: "TestDuplicateMarkDoesNotReviveACanceledRemove",
		},
		{
			Name: "removal-skips-the-second-vote", File: agentFile,
			Old: "page, err := pager.ReadPage()", New: "page, err := &verdict.Comparison{Excluded: []verdict.ExcludedVersions{r.ExcludedVersions}}, error(nil)",
			Test: "TestWriteThatCompletesJustBeforeTheMarkIsNotRemoved",
		},
		{
			Name: "removal-exclusions", File: "internal/repair/verdict/exclusion.go",
			Old: "entries) >= exclusionCount", New: "entries) >= exclusionCount-1",
			Test: "TestWriteThatCompletesJustAfterTheMarkIsNotRemoved",
		},
	})
}
