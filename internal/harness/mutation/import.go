package mutation

// These mutations break the rules of import.
func init() {
	const directory, testPackage = "internal/admin/bulk/", "./internal/admin/bulk"
	addMutations([]Mutation{
		{
			Name: "unversioned-write-keeps-provenance", File: "internal/records/unversioned.go",
			Old: "return []byte(envelope.ErasedProvenance)", New: "return provenance",
			Test: "TestWriteThatNamesNoVersionCountsAsBlind", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "line-ignores-alternatives", File: directory + "merge/unordered.go",
			Old: "conflict.Alternatives = m.rows[name].formatAlternatives(statement)", New: "",
			Test: "TestTakeSourceLineExpiresWithAFurtherUnorderedVersion", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "undo-ignores-later-resolution", File: directory + "merge/undo.go",
			Old: "max(row.RunNumber, row.ChangeRunNumber)", New: "row.RunNumber",
			Test: "TestUndoKeepsTheRepetitionOfAnUndoneResolution", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "resolutions-share-a-run", File: directory + "history.go",
			Old: " && last.ResolutionHash == next.ResolutionHash", New: "",
			Test: "TestSeparateResolutionsAreSeparateRuns", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "undo-keeps-acceptance", File: directory + "merge/conflict.go",
			Old: "step.RunNumber == runNumber", New: "false",
			Test: "TestUndoRevertsAnAcceptance", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "intent-forgets-closed-conflicts", File: directory + "merge/merge.go",
			Old: "m.result.Ledger.Closed = m.listClosedConflicts()", New: "",
			Test: "TestKilledResolutionIsAConflictUntilItsRepetition", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "keep-stored-dismisses-any-problem", File: directory + "import.go",
			Old: " && state.mayDismissProblem(problem, current)", New: "",
			Test: "TestKeepStoredDoesNotDismissAnInterruptedImport", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "resolution-skips-its-list", File: directory + "import.go",
			Old: "isResolved[conflict.Key] = true", New: "",
			Test: "TestRestoredListTakesAResolutionAgain", TestPackage: testPackage, IsBeyondSeeds: true,
		},
	})
}
