package mutation

// Random seeds have one administrator and start with an activated cluster, so only tests catch these flaws.
func init() {
	const provisionPackage = "./internal/admin/provision"
	addMutations([]Mutation{
		{
			Name: "reconcile-without-catch-up", File: "internal/cluster/fork.go", Test: "TestReconcileKeepsAWriteThatOneMapMissed", IsBeyondSeeds: true,
			Old: "before := next.Servers\n", New: "before := next.Servers\nif true {\nreturn next\n}\n",
		},
		{
			Name: "reconcile-skips-no-epoch", File: "internal/cluster/fork.go", Test: "TestMemberThatAForkRemovedIsNoSourceAfterReconcile", IsBeyondSeeds: true,
			Old: "next.Epoch++", New: "",
		},
		{
			Name: "full-disks-leave-last", File: "internal/admin/membership/plan.go", Test: "TestChangeReplacesFullDisksFirst", IsBeyondSeeds: true,
			Old: "addSite(server.Site, unwritableRemoval)", New: "addSite(server.Site, removal)",
		},
		{
			Name: "reconcile-without-a-fence", File: "internal/cluster/fork.go", IsBeyondSeeds: true,
			Test: "TestReconcileServesNothingWhileAForkedGroupCanAnswer",
			Old:  "!isSame(next.Servers) &&", New: "false &&",
		},
		{
			Name: "reconcile-fences-only-its-own-map", File: "internal/cluster/fork.go", IsBeyondSeeds: true,
			Test: "TestReconcileServesNothingWhileAForkedGroupCanAnswer",
			Old:  "append([]*Map{m}, forks...)", New: "[]*Map{m}",
		},
		{
			Name: "activate-while-suspended", File: "internal/protocol/replica/recovery.go", IsBeyondSeeds: true,
			Test: "TestSuspendedMapRefusesAnActivateWithoutAFence",
			Old:  "len(r.Map().ForkedMemberships) > int(control.Limit)", New: "false",
		},
		{
			Name: "agent-skips-the-fence-of-a-fork", File: "internal/repair/catchup_fork.go", IsBeyondSeeds: true,
			Test: "TestReconcileServesNothingWhileAForkedGroupCanAnswer",
			Old:  "c.agent.FenceForkedMemberships(c.clusterMap) == nil", New: "true",
		},
		{
			Name: "change-while-suspended", File: "internal/admin/membership/apply.go", IsBeyondSeeds: true,
			Test: "TestReconcileServesNothingWhileAForkedGroupCanAnswer",
			Old:  "latest.IsSuspended() || ", New: "",
		},
		{
			Name: "reconcile-without-a-write-quorum", File: "internal/admin/membership/fork.go", IsBeyondSeeds: true,
			Test: "TestReconcileSignsNothingWithoutAWriteQuorum",
			Old:  "return hasKnownMap[", New: "return true || hasKnownMap[",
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
