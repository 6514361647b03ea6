package mutation

const (
	storageDirectory = "internal/storage/"
	replicaPackage   = "./internal/protocol/replica"
)

// These mutations break the detection of damaged files.
func init() {
	mutations := []Mutation{
		{
			Name: "index-confirms-no-batch", File: storageDirectory + "segment.go", Test: "TestZeroedEndOfLogIsNeverTakenForTornWrite",
			Old: "scan.applyIndex(index, expectedLength)", New: "",
		},
		{
			Name: "replay-commits-another-version", File: "internal/protocol/replica/index_builder.go",
			Old: " && entry.Version == held.Version", New: "", Test: "TestIndexBuilderEqualsAReplayInLogOrder",
		},
		{
			Name: "damaged-value-leaves-partition-complete", File: "internal/protocol/replica/discard.go", Test: "TestEveryBlockFaultIsDetectedConfinedAndRepaired",
			Old: "p.markIncomplete()\n\t\tunused", New: "unused",
		},
		{
			Name: "read-error-prevents-opening", File: storageDirectory + "file.go", Test: "TestUnreadableFileDoesNotPreventOpening",
			Old: "hasReadError = true", New: "return nil, true, ErrCorrupt", BreaksProgress: true,
		},
	}
	for index := range mutations {
		mutations[index].TestPackage = replicaPackage
	}
	addMutations(mutations)
}
