package mutation

// These mutations break the rules of catch-up and membership changes.
func init() {
	addMutations([]Mutation{
		{
			Name: "catch-up-active-sources", File: "internal/repair/verdict/sources.go",
			Old: "HasEnoughSources(t.ActiveCount, t.RecoveringCount)", New: "HasEnoughSources(t.ActiveCount+1, t.RecoveringCount-1)",
			Test: "TestRestoredServerIsNotTheFifthSourceOfAWipedOne",
		},
		{
			Name: "catch-up-recovering-sources", File: "internal/repair/verdict/sources.go",
			Old: "return r.HasEnoughSources(t.ActiveCount, t.RecoveringCount)", New: "return r.HasEnoughSources(t.ActiveCount+t.RecoveringCount, 0)",
			Test: "TestRestoredServerIsNotItsOwnFifthSource",
		},
		{
			Name: "map-confirmation-quorum", File: "internal/repair/remote/fence.go",
			Old: ".Thresholds().WriteQuorum", New: ".Thresholds().WriteQuorum-1",
			Test: "TestNewMemberDoesNotCountBeforeTheOldGroupHasTheMap",
		},
		{
			Name: "skipped-epoch-is-ignored", File: "internal/protocol/replica/map_change.go",
			Old: "next.GetUninterruptedPartitions(serverID, current.Epoch),\n\t\tskipsEpoch: ", New: "next.GetPartitionsOf(serverID), skipsEpoch: false && ",
			Test: "TestServerThatMissedItsRemovalAndReturnCatchesUp",
		},
		{
			Name: "boot-id-is-ignored", File: "internal/protocol/replica/activation.go",
			Old: "control.BootID != r.bootID.Load()", New: "false",
			Test: "TestActivateIsIgnoredAfterCorruptionIsFound",
		},
		{
			Name: "full-list-refuses-write-backs", File: "internal/protocol/replica/store.go",
			Old: "request.IsWriteBack || canRepair(role)", New: "canRepair(role)",
			Test: "TestFullPendingListsBlockNoWrite", BreaksProgress: true,
		},
		{
			Name: "full-list-refuses-agents", File: "internal/protocol/replica/store.go",
			Old: "request.IsWriteBack || canRepair(role)", New: "request.IsWriteBack",
			Test: "TestFullPendingListsBlockNoWrite", BreaksProgress: true,
		},
		{
			Name: "change-waits-for-a-faulty-member", File: "internal/admin/membership/catchup.go",
			Old: "if slices.Contains(inactive, server) {", New: "if false {",
			Test: "TestLiarsDoNotBlockAMembershipChange", BreaksProgress: true,
		},
	})
}
