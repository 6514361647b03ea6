package mutation

// These mutations break the rules of the settle and recover commands.
func init() {
	addMutations([]Mutation{
		{
			Name: "settle-ignores-the-owner", File: "internal/admin/recovery/settle.go",
			Old: "s.record = owner", New: "_ = owner",
			Test: "TestSettleOfAForgeryLeavesTheRecordAlone",
		},
		{
			Name: "recover-trusts-b-servers", File: "internal/admin/recovery/survey.go",
			Old: "Thresholds: s.clusterMap.Thresholds(),", New: "Thresholds: func() quorum.Thresholds { t := s.clusterMap.Thresholds(); t.Vouch--; return t }(),",
			Test: "TestRecoverStoresNoForgery",
		},
		{
			Name: "recover-drops-an-unvouched-version", File: "internal/admin/recovery/survey.go",
			Old: "return VerdictUndecided", New: "return VerdictMayBeStale",
			Test: "TestRecoverKeepsAWriteThatOneSurvivorHolds",
		},
	})
}
