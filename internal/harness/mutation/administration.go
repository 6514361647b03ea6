package mutation

// Random seeds have one administrator and start with an activated cluster, so only tests catch these flaws.
func init() {
	const provisionPackage = "./internal/admin/provision"
	addMutations([]Mutation{
		{
			Name: "reconcile-without-catch-up", File: "internal/cluster/fork.go", Test: "TestReconcileKeepsAWriteThatOneMapMissed", IsBeyondSeeds: true,
			Old: "next.Epoch++", New: "",
		},
		{
			Name: "ignore-parent-map", File: "internal/cluster/history.go", Test: "TestServerThatHeldTheLosingMapCatchesUp", IsBeyondSeeds: true,
			Old: "m.ParentHash == 0 ||", New: "true ||",
		},
		{
			Name: "serve-in-epoch-zero", File: "internal/protocol/replica/lookup.go", IsBeyondSeeds: true,
			Test: "TestInterruptedActivationResumes", TestPackage: provisionPackage,
			Old: "case mapID.Epoch == 0:", New: "case false:",
		},
		{
			Name: "activate-without-agents", File: "internal/admin/provision/activate.go", IsBeyondSeeds: true,
			Test: "TestClusterThatHeldDataIsNeverActivatedEmpty", TestPackage: provisionPackage,
			Old: "err := ExchangeWithAgents(ctx, a.credentials, a.store, a.admin.RepairAgents)", New: "var err error",
		},
	})
}
