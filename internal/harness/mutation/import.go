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
	})
}
