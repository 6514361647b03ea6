package mutation

// These mutations break the rules of catch-up, membership changes and recovery.
func init() {
	addMutations([]Mutation{
		{
			Name: "skip-ack-window-in-agent", File: "internal/repair/catchup.go",
			Old: "= quorum.AckWindow + quorum.AckWindow/10", New: "= quorum.AckWindow / 1000",
			Test: "TestAcknowledgementFromBeforeALostDiskDoesNotCompleteAWrite",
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
			Name: "map-confirmation-quorum", File: "internal/repair/exchange.go",
			Old: "count >= clusterMap.Thresholds().WriteQuorum", New: "count >= clusterMap.Thresholds().WriteQuorum-1",
			Test: "TestNewMemberDoesNotCountBeforeTheOldGroupHasTheMap",
		},
		{
			Name: "map-confirmation-never-expires", File: "internal/repair/exchange.go",
			Old: "s.env.Now() + quorum.AckWindow", New: "s.env.Now() + 1000*quorum.AckWindow",
			Test: "TestConfirmationOfANewMapExpires", IsBeyondSeeds: true,
		},
		{
			Name: "skipped-epoch-is-ignored", File: "internal/protocol/replica/membership.go",
			Old: "next.GetUninterruptedPartitions(r.options.ServerID, current.Epoch)", New: "members; current = next",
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
	})
}
