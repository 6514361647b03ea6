package mutation

func init() {
	addMutations([]Mutation{
		{
			Name: "foreign-restore-ends-a-suspension", File: "internal/admin/bulk/restore_history.go", IsBeyondSeeds: true,
			Test: "TestForeignRestoreKeepsARecoverysSuspension", TestPackage: "./internal/admin/bulk",
			Old: "order.ClusterID != h.Suspension.ClusterID", New: "order.ClusterID != h.Suspension.ClusterID && !slices.Contains(h.Finished, order)",
		},
	})
}
