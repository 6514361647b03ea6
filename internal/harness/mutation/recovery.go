package mutation

// These mutations break the rules of catch-up and membership changes.
func init() {
	addMutations([]Mutation{
		{
			Name: "skip-ack-window-in-agent", File: "internal/repair/catchup.go",
			Old: "= quorum.AckWindow + quorum.AckWindow/10", New: "= quorum.AckWindow / 1000",
			Test: "TestAcknowledgementOfALegacyServerExpires",
		},
		{
			Name: "catch-up-active-sources", File: "internal/repair/sources.go",
			Old: "HasEnoughSources(t.activeCount, t.recoveringCount)", New: "HasEnoughSources(t.activeCount+1, t.recoveringCount-1)",
			Test: "TestRestoredServerIsNotTheFifthSourceOfAWipedOne",
		},
		{
			Name: "catch-up-recovering-sources", File: "internal/repair/sources.go",
			Old: "return r.HasEnoughSources(t.activeCount, t.recoveringCount)", New: "return r.HasEnoughSources(t.activeCount+t.recoveringCount, 0)",
			Test: "TestRestoredServerIsNotItsOwnFifthSource",
		},
		{
			Name: "map-confirmation-quorum", File: "internal/repair/remote/fence.go",
			Old: ".Thresholds().WriteQuorum", New: ".Thresholds().WriteQuorum-1",
			Test: "TestNewMemberDoesNotCountBeforeTheOldGroupHasTheMap",
		},
		{
			Name: "map-confirmation-is-not-repeated", File: "internal/repair/remote/fence.go",
			Old: "repeated.hasQuorum", New: "confirmed.hasQuorum",
			Test: "TestAgentWithAStoppedClockCountsNoUndoneConfirmation", IsBeyondSeeds: true,
		},
		{
			Name: "skipped-epoch-is-ignored", File: "internal/protocol/replica/membership.go",
			Old: "next.GetUninterruptedPartitions(r.options.ServerID, current.Epoch)\n\tskipsEpoch := ", New: "members; skipsEpoch := false && ",
			Test: "TestServerThatMissedItsRemovalAndReturnCatchesUp",
		},
		{
			Name: "boot-id-is-ignored", File: "internal/protocol/replica/recovery.go",
			Old: "control.BootID != r.bootID.Load()", New: "false",
			Test: "TestActivateIsIgnoredAfterCorruptionIsFound",
		},
		{
			Name: "store-is-acknowledged-under-a-new-map", File: "internal/protocol/replica/store.go",
			Old: "wire.KindStore, w.mapID,", New: "wire.KindStore, r.Map().ID(),",
			Test: "TestStoreAwaitingFsyncIsNotAcknowledgedUnderANewMap", IsBeyondSeeds: true,
		},
		{
			Name: "wiped-member-never-counts", File: "internal/repair/sources.go",
			Old: "counted := ^quorum.Set(0)", New: "counted := quorum.Set(1) << uint(target)",
			Test: "TestWipedMembersFinishAWriteBack", IsBeyondSeeds: true,
		},
		{
			Name: "wiped-members-count-without-sources", File: "internal/protocol/register/sources.go",
			Old: "return hasSources && holders", New: "return (hasSources || true) && holders",
			Test: "TestWipedMembersDoNotReviveAnOldEpoch", IsBeyondSeeds: true,
		},
		{
			Name: "new-member-counts-in-any-catch-up", File: "internal/repair/sources.go",
			Old: "counted.Remove(joining)", New: "counted.Add(joining)",
			Test: "TestNewMemberDoesNotCountInAnotherServersCatchUp", IsBeyondSeeds: true,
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
			Name: "truncated-listing-excludes", File: "internal/protocol/replica/recovery.go",
			Old: "entry.Pending = wire.StateIncomplete,", New: "entry.Pending = entry.State,",
			Test: "TestTruncatedListingExcludesNothing", IsBeyondSeeds: true,
		},
		{
			Name: "lying-target-takes-a-share", File: "internal/repair/copier.go",
			Old: "r.targetCount-clusterMap.Faults", New: "r.targetCount",
			Test: "TestLyingTargetDelaysNoOtherCatchUp", IsBeyondSeeds: true,
		},
		{
			Name: "change-waits-for-a-faulty-member", File: "internal/admin/membership/catchup.go",
			Old: "if slices.Contains(inactive, server) {", New: "if false {",
			Test: "TestLiarsDoNotBlockAMembershipChange", BreaksProgress: true,
		},
		{
			Name: "change-blames-a-member-for-its-group", File: "internal/repair/catchup.go",
			Old: " && !errors.Is(err, errTooFewSources)", New: "",
			Test: "TestChangeDoesNotBlameAMemberWhoseSourcesFail", IsBeyondSeeds: true,
		},
		{
			Name: "change-counts-x-sources", File: "internal/admin/membership/catchup.go",
			Old: "thresholds.GetRecoveryExclusion()", New: "thresholds.Exclusion",
			Test: "TestChangeAddsNoMemberBesideAWipedOne", IsBeyondSeeds: true,
		},
		{
			Name: "activation-precedes-the-commit", File: "internal/repair/copier.go",
			Old: "if !reply.Committed.Less(version) {", New: "if reply != nil {",
			Test: "TestServerIsNotActivatedBeforeItHasCommitted", IsBeyondSeeds: true,
		},
	})
}
