package mutation

// These mutations make a command or an agent fail through no fault of the servers that it needs.
func init() {
	addMutations([]Mutation{
		{
			Name: "distant-servers-are-silent", File: "internal/repair/remote/caller.go", Old: "2*c.minRoundTrip", New: "0",
			Test: "TestRecoverFinishesAtALongRoundTrip", IsBeyondSeeds: true,
		},
		{
			Name: "late-confirmation-counts-no-member", File: "internal/repair/survey_inspections.go", Old: " || reply.LatestInspection.OpeningID != 0", New: "",
			Test: "TestSettleFinishesAtALongRoundTrip", IsBeyondSeeds: true,
		},
		{
			Name: "late-confirmation-counts-legacy-members", File: "internal/repair/survey_inspections.go", Old: "(countsLegacyMembers ||", New: "(true ||",
			Test: "TestSettleCountsNoLegacyServerAtALongRoundTrip", IsBeyondSeeds: true,
		},
		{
			Name: "full-disk-has-no-space-for-a-map", File: "internal/admin/membership/recovery.go", Old: " || reply.Control.HasSpaceForMap", New: "",
			Test: "TestDisksThatRefuseOnlyNewDataBlockNoEpoch", IsBeyondSeeds: true,
		},
		{
			Name: "change-blames-a-restarted-member", File: "internal/admin/membership/catchup.go", Old: " && a.Control.BootID == b.Control.BootID", New: "",
			Test: "TestChangeBlamesNoMemberThatRestartsOnce", IsBeyondSeeds: true,
		},
		{
			Name: "proposal-lists-never-rotate", File: "internal/repair/proposals.go", Old: "a.rotateProposalLists(clusterMap, lists)", New: "",
			Test: "TestStalledProposalsHideNoHigherPartition", IsBeyondSeeds: true,
		},
	})
}
