package mutation

func init() {
	const directory, testPackage = "internal/admin/bulk/", "./internal/admin/bulk"
	addMutations([]Mutation{
		{
			Name: "foreign-restore-ends-a-suspension", File: "internal/admin/bulk/restore_history.go", IsBeyondSeeds: true,
			Test: "TestForeignRestoreKeepsARecoverysSuspension", TestPackage: "./internal/admin/bulk",
			Old: "order.ClusterID != h.Suspension.ClusterID", New: "order.ClusterID != h.Suspension.ClusterID && !slices.Contains(h.Finished, order)",
		},
		{
			Name: "second-recovery-forgets-a-foreign-restore", File: directory + "restore_history.go",
			Old: "if id.ClusterID == h.Suspension.ClusterID &&", New: "if false &&",
			Test: "TestSecondRecoveryKeepsTheRecordOfAForeignRestore", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "foreign-value-is-listed-as-an-edit", File: directory + "restore_record.go",
			Old: "reason = \"restored\" //", New: "//",
			Test: "TestAdviceAfterAForeignRestoreKeepsTheSurvivingWrites", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "keyless-deletion-skips-an-undecryptable-record", File: directory + "restore_state.go",
			Old: " s.checkUndecryptableRecords(ctx),", New: "",
			Test: "TestKeylessDeletionReportsAnUndecryptableRecord", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "selective-foreign-restore-is-not-recorded", File: "cmd/maskstore/restore_suspension.go",
			Old: "hasSelection && !isForeign", New: "hasSelection && (true || !isForeign)",
			Test: "TestSelectiveForeignRestoreKeepsTheSuspension", TestPackage: "./test/e2e", IsBeyondSeeds: true,
		},
	})
}
