package mutation

// These mutations break the rules of a read or a write.
func init() {
	addMutations([]Mutation{
		{
			Name: "commit-claims", File: "internal/protocol/register/candidate.go",
			Old: "o.countClaims(c.version) >= o.group.Thresholds.Vouch", New: "o.countClaims(c.version) >= o.group.Thresholds.Vouch-1",
		},
		{
			Name: "skip-ack-window-in-client", File: "internal/protocol/register/operation.go",
			Old: "o.now-o.windowStart < quorum.AckWindow", New: "o.now-o.windowStart < 1000*quorum.AckWindow",
			Test: "TestAcknowledgementFromBeforeALostDiskDoesNotCompleteAWrite",
		},
		{
			Name: "catch-up-read-recovering-sources", File: "internal/protocol/register/sources.go",
			Old: "thresholds.Exclusion+1", New: "thresholds.Exclusion",
		},
		{
			Name: "incomplete-member-is-a-source", File: "internal/protocol/register/sources.go",
			Old: ".state == wire.StateActive", New: ".state != wire.StateRecovering",
			Test: "TestSourceThatLosesItsDiskDuringACatchUpExcludesNothing",
		},
		{
			Name: "incomplete-member-counts-toward-quorum", File: "internal/protocol/register/candidate.go",
			Old: "state != wire.StateIncomplete ||", New: "state <= wire.StateIncomplete ||",
			Test: "TestNewMemberDoesNotCountBeforeTheOldGroupHasTheMap",
		},
	})
}
