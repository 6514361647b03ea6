package mutation

// These mutations remove the checks of a membership change, and what keeps a catch-up from stalling.
func init() {
	const guards, lastCopyTest = "internal/admin/membership/guards.go", "TestChangeKeepsTheLastCopy"
	addMutations([]Mutation{
		{
			Name: "empty-host-confirms-for-the-former", File: guards, Test: "TestAddressChangeNeedsAWriteQuorumOfFormerHosts", IsBeyondSeeds: true,
			Old: "if isEmpty && ", New: "if false && isEmpty && ",
		},
		{
			Name: "failed-server-replaces-a-needed-member", File: guards, Test: "TestChangeKeepsAWriteQuorumWhenNewMembersFail", IsBeyondSeeds: true,
			Old: "len(writable) <= ", New: "len(writable) < ",
		},
		{
			Name: "full-server-joins", File: guards, Test: "TestChangeAddsNoServerWhoseDiskIsFull", IsBeyondSeeds: true,
			Old: "!status.DiskFull && ", New: "",
		},
		{
			Name: "closing-epoch-ignores-the-groups", File: "internal/admin/membership/apply.go", Test: lastCopyTest, IsBeyondSeeds: true,
			Old: "c.requireCompleteGroups(listAllPartitions(c.current))", New: "nil",
		},
		{
			Name: "closing-epoch-ignores-undecided-records", File: "internal/repair/summary.go", Test: lastCopyTest, IsBeyondSeeds: true,
			Old: "partitions, isFullyActive)", New: "partitions, func(summary *wire.Summary) bool { return summary.State == wire.StateActive })",
		},
		{
			Name: "step-waits-for-undecided-records", File: "internal/admin/membership/catchup.go", IsBeyondSeeds: true,
			Test: "TestChangeReplacesMembersThatRefuseAWriteBack",
			Old:  "joins = c.deferUndecidedRecords(joins)", New: "",
		},
		{
			Name: "completed-member-is-fenced-again", File: "internal/repair/summary.go", IsBeyondSeeds: true,
			Test: "TestJoinedMemberRestartsWithoutThePreviousGroup",
			Old:  "joins, IsIncomplete)", New: "joins, needsCatchUp)",
		},
		{
			Name: "partition-waits-for-undecidable-records", File: "internal/repair/catchup_pass.go", IsBeyondSeeds: true,
			Test: "TestUndecidableRecordsDoNotDelayTheirPartition",
			Old:  "case !found.isUndecidable || ", New: "case true || ",
		},
		{
			Name: "only-a-joining-member-is-checked", File: "internal/repair/catchup_pass.go", IsBeyondSeeds: true,
			Test: "TestMemberThatJoinsLateDiscardsADroppedVersion",
			Old:  "rule.isCatchUp = true", New: "rule.isCatchUp = scan.target == findJoiningMember(p.clusterMap, partition)",
		},
		{
			Name: "history-omits-forked-memberships", File: "internal/cluster/fork.go", IsBeyondSeeds: true,
			Test: "TestMemberThatAForkRemovedIsNoSourceAfterReconcile",
			Old:  "; !change.isEmpty()", New: "; false",
		},
		{
			Name: "reconcile-uses-former-addresses", File: "internal/repair/remote/fork.go", IsBeyondSeeds: true,
			Test: "TestReconcileFencesMovedServersAtTheirNewAddresses",
			Old:  "; isCurrent {", New: "; isCurrent && false {",
		},
		{
			Name: "listing-skips-the-confirmation", File: "internal/repair/lister.go", IsBeyondSeeds: true,
			Test: "TestListingNeedsAConfirmedMap", TestPackage: "./internal/coordinator",
			Old: "l.network.ConfirmMap(ctx)", New: "ctx.Err()",
		},
		{
			Name: "confirmation-survives-a-reboot", File: "internal/cluster/confirmation.go", IsBeyondSeeds: true,
			Test: "TestConfirmationFromBeforeARebootDoesNotCount", TestPackage: "./internal/cluster",
			Old: "!isSameBoot ||", New: "false && !isSameBoot ||",
		},
		{
			Name: "timeout-discards-all-summaries", File: "internal/repair/remote/summaries.go", IsBeyondSeeds: true,
			Old: "isRepeated := ", New: "isRepeated := false && ",
			Test: "TestTimeoutOfOneBatchDiscardsNoSummaries",
		},
		{
			Name: "summaries-in-one-request", File: "internal/repair/remote/summaries.go", IsBeyondSeeds: true,
			Test: "TestSummariesPassASlowLink",
			Old:  "if request.Kind != ", New: "if true || request.Kind != ",
		},
		{
			Name: "large-value-has-a-fixed-timeout", File: "internal/repair/remote/caller.go", IsBeyondSeeds: true,
			Test: "TestLargeValuesPassASlowLinkInACatchUp",
			Old:  "concurrentCopyCount = 4", New: "concurrentCopyCount = 0",
		},
		{
			Name: "hung-sync-is-healthy", File: "internal/protocol/replica/store.go", IsBeyondSeeds: true,
			Test: "TestStatusReportsASyncThatDoesNotFinish", TestPackage: "./internal/protocol/replica",
			Old: "deadline != 0 && ", New: "false && ",
		},
		{
			Name: "reconcile-ends-the-change", File: "internal/cluster/fork.go", Test: "TestReconcileKeepsTheCopyOfAForkedMember", IsBeyondSeeds: true,
			Old: "(m.PreviousServers, m.PreviousServers)", New: "(m.PreviousServers, nil)",
		},
	})
}
