package mutation

// These mutations break the rules of a read or a write.
func init() {
	addMutations([]Mutation{
		{
			Name: "commit-claims", File: "internal/protocol/register/decision.go",
			Old: "claimants.Len() >= e.thresholds.Vouch", New: "claimants.Len() >= e.thresholds.Vouch-1",
		},
		{
			Name: "skip-ack-window-in-client", File: "internal/protocol/register/inspections.go",
			Old: "< quorum.AckWindow", New: "< 1000*quorum.AckWindow",
			Test: "TestAcknowledgementOfALegacyServerExpires",
		},
		{
			Name: "catch-up-read-recovering-sources", File: "internal/protocol/register/sources.go",
			Old: "thresholds.GetRecoveryExclusion()", New: "thresholds.Exclusion",
		},
		{
			Name: "incomplete-member-is-a-source", File: "internal/protocol/register/sources.go",
			Old: "maxState = wire.StateActive", New: "maxState = wire.StateIncomplete",
			Test: "TestSourceThatLosesItsDiskDuringACatchUpExcludesNothing",
		},
		{
			Name: "incomplete-member-counts-toward-quorum", File: "internal/protocol/register/sources.go",
			Old: "state != wire.StateIncomplete ||", New: "state <= wire.StateIncomplete ||",
			Test: "TestNewMemberDoesNotCountBeforeTheOldGroupHasTheMap",
		},
		{
			Name: "read-keeps-expired-replies", File: "internal/protocol/register/expiry.go",
			Old: "< quorum.EvidenceWindow", New: "< 1000*quorum.EvidenceWindow",
			Test: "TestLostVersionIsNotWrittenBackOverANewerWrite", IsBeyondSeeds: true,
		},
		{
			Name: "write-keeps-expired-claims", File: "internal/protocol/register/expiry.go",
			Old: "clear(w.claims)", New: "",
			Test: "TestExpiredClaimsCompleteNoWrite", TestPackage: "./internal/protocol/register", IsBeyondSeeds: true,
		},
		{
			Name: "audit-of-an-expired-claim", File: "internal/coordinator/engine/evidence.go",
			Old: " && e.options.Clock.Now() < expiresAt", New: "",
			Test: "TestAuditAcrossARecoveryWithoutAGenerationAccusesNobody", IsBeyondSeeds: true,
		},
		{
			Name: "audit-across-a-generation", File: "internal/coordinator/engine/evidence.go",
			Old: " && audit.ReadResult.Generation <= epoch", New: "",
			Test: "TestAuditAcrossARecoveryAccusesNobody", IsBeyondSeeds: true,
		},
	})
}
