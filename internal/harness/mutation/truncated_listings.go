package mutation

// These mutations make a catch-up confuse a truncated listing with an incomplete record.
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
	})
}
