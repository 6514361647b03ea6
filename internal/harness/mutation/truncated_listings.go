package mutation

// These mutations make a catch-up or a recovery confuse a truncated listing with an incomplete record.
func init() {
	addMutations([]Mutation{
		{
			Name: "truncated-record-counts-as-incomplete", File: "internal/repair/catchup_pass.go", IsBeyondSeeds: true, BreaksProgress: true,
			Test: "TestServerWithATruncatedListingCatchesUpAfterARecovery",
			Old:  "!found.mayBeTruncated", New: "true",
		},
		{
			Name: "incomplete-record-counts-as-truncated", File: "internal/repair/catchup_pass.go", IsBeyondSeeds: true,
			Test: "TestIncompleteRecordOfAnActivePartitionLosesItsUnconfirmedVersion",
			Old:  "reply.State == wire.StateIncomplete", New: "reply == nil",
		},
		{
			Name: "recover-takes-a-truncated-listing-for-lost-data", File: "internal/repair/recover_partition.go", IsBeyondSeeds: true, BreaksProgress: true,
			Test: "TestRecoverCountsAnActiveMemberWithATruncatedListingAsASource",
			Old:  "reread != nil", New: "false",
		},
		{
			Name: "recover-takes-an-incomplete-record-for-a-source", File: "internal/repair/recover_truncated.go", IsBeyondSeeds: true,
			Test: "TestRecoverCountsNoIncompleteRecordOfAnActivePartitionAsASource",
			Old:  "reply != nil && reply.State == wire.StateActive", New: "reply != nil",
		},
	})
}
