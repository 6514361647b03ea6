package mutation

// These mutations let settle and recover erase versions that are only unreadable.
func init() {
	addMutations([]Mutation{
		{
			Name: "settle-ignores-read-errors", File: "internal/admin/recovery/settle.go", Old: "!c.DiscardsUnreadable", New: "false",
			Test: "TestSettleKeepsUnreadableVersions", IsBeyondSeeds: true,
		},
		{
			Name: "recover-ignores-read-errors", File: "internal/repair/recover_partition.go", Old: "!p.recovery.options.DiscardsUnreadable", New: "false",
			Test: "TestRecoverKeepsUnreadableVersions", IsBeyondSeeds: true,
		},
	})
}
