package mutation

// These mutations break the rules that keep a client running while its state directory is blocked.
func init() {
	const storeFile, clusterPackage = "internal/cluster/store.go", "./internal/cluster"
	addMutations([]Mutation{
		{
			Name: "save-discards-a-concurrent-map", File: storeFile,
			Old: "if current != initial {", New: "if false {",
			Test: "TestBlockedDirectoryDelaysNoUpdateInMemory", TestPackage: clusterPackage, IsBeyondSeeds: true,
		},
		{
			Name: "concurrent-map-counts-as-saved", File: storeFile,
			Old: "diskErr != nil || current != initial", New: "diskErr != nil",
			Test: "TestBlockedDirectoryDelaysNoUpdateInMemory", TestPackage: clusterPackage, IsBeyondSeeds: true,
		},
		{
			Name: "poll-waits-for-the-save", File: "internal/coordinator/maintenance.go",
			Old: "default:", New: "case <-ctx.Done():",
			Test: "TestBlockedSaveStopsNoPoll", TestPackage: "./internal/coordinator", IsBeyondSeeds: true,
		},
	})
}
