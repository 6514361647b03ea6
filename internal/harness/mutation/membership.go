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
	})
}
