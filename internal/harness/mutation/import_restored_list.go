package mutation

// This mutation breaks import's check of a restored list that an interrupted run has written.
func init() {
	addMutations([]Mutation{{
		Name: "restored-list-hides-a-killed-write", File: "internal/admin/bulk/merge/bases.go",
		Old: " || m.isAddedAfterMark(name)", New: "",
		Test: "TestRestoredEntryOfAKilledImportIsAConflictAfterItsRemoval", TestPackage: "./internal/admin/bulk", IsBeyondSeeds: true,
	}})
}
