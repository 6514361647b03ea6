package mutation

// These mutations break the rules of the settle and recover commands.
func init() {
	addMutations([]Mutation{
		{
			Name: "settle-exceeds-every-counter", File: "internal/repair/settle_choice.go",
			Old: "highestCounters[s.GroupSize-s.Vouch]", New: "highestCounters[s.GroupSize-1]",
			Test: "TestSettleIgnoresAnExhaustedCounter", IsBeyondSeeds: true,
		},
		{
			Name: "settle-has-no-margin", File: "internal/repair/settle_choice.go",
			Old: "counterMargin = 1 << 20", New: "counterMargin = 1",
			Test: "TestChoiceExceedsSilentWritesAboveTheGenerationsCounter", IsBeyondSeeds: true,
		},
		{
			Name: "settle-trusts-the-listed-counters", File: "internal/repair/settle_choice.go",
			Old: "max(s.getGenerationNumber(), ", New: "max(0, ",
			Test: "TestRejectedVersionNeverReplacesTheChoice", IsBeyondSeeds: true,
		},
		{
			Name: "activation-without-a-write-quorum", File: "internal/repair/survey.go",
			Old: "!isKnownStable && !g.confirm", New: "false && !isKnownStable && !g.confirm",
			Test: "TestSettleActivatesNoServerWithoutAWriteQuorum", IsBeyondSeeds: true,
		},
		{
			Name: "settle-confirmation-never-expires", File: "internal/repair/survey.go",
			Old: "g.env.Now() + quorum.AckWindow", New: "g.env.Now() + 1000*quorum.AckWindow",
			Test: "TestSettleCountsNoExpiredConfirmationOfALegacyServer", IsBeyondSeeds: true,
		},
		{
			Name: "restarted-server-takes-part", File: "internal/repair/survey.go",
			Old: "return !g.hasRestarted[g.servers[index].ID]", New: "return true",
			Test: "TestSettleCountsNoServerThatRestartedMeanwhile", IsBeyondSeeds: true,
		},
		{
			Name: "recover-trusts-b-servers", File: "internal/repair/survey.go",
			Old: "Thresholds: s.clusterMap.Thresholds(),", New: "Thresholds: func() quorum.Thresholds { t := s.clusterMap.Thresholds(); t.Vouch--; return t }(),",
			Test: "TestRecoverStoresNoForgery",
		},
		{
			Name: "recover-drops-an-unvouched-version", File: "internal/repair/survey.go",
			Old: "verdict = VerdictUndecided", New: "verdict = VerdictMayBeStale",
			Test: "TestRecoverKeepsAWriteThatOneSurvivorHolds",
		},
		{
			Name: "recover-skips-silent-servers", File: "internal/repair/recover_partition.go",
			Old: "len(silentIDs) > 0", New: "false",
			Test: "TestRecoverActivatesNothingWithoutASilentSurvivor", IsBeyondSeeds: true,
		},
		{
			Name: "recover-needs-no-survivor", File: "internal/repair/recover_partition.go",
			Old: "survivorCount < p.Vouch &&", New: "survivorCount < p.Faults &&",
			Test: "TestRecoverDoesNotTakeTheLiarsWordThatARecordIsAbsent", IsBeyondSeeds: true,
		},
		{
			Name: "recover-ignores-auxiliary-registers", File: "internal/repair/recover_partition.go",
			Old: "!slices.Contains(related[:], id) {", New: "len(related) > 0 {",
			Test: "TestRecoverLeavesARecordUndecidedThatLostAConditionalWrite", IsBeyondSeeds: true,
		},
		{
			Name: "departing-member-has-its-own-vote", File: "internal/repair/survey.go",
			Old: "voters.Add(g.joining)", New: "voters.Add(index)",
			Test: "TestDepartingAndJoiningMemberAreOneVoter", IsBeyondSeeds: true,
		},
		{
			Name: "departing-member-excludes", File: "internal/repair/survey.go",
			Old: "if index < g.GroupSize {", New: "if index <= g.GroupSize {",
			Test: "TestDepartingMemberExcludesNothing", IsBeyondSeeds: true,
		},
		{
			Name: "recover-skips-the-wait", File: "internal/repair/survey.go",
			Old: "task.Sleep(s.env, catchUpDelay)", New: "task.Sleep(s.env, 0)",
			Test: "TestRecoverActivatesNoServerBeforeEarlierRepliesExpire", IsBeyondSeeds: true,
		},
		{
			Name: "recover-skips-the-expiry", File: "internal/repair/recover.go",
			Old: "r.evidenceExpiresAt-r.env.Now()", New: "0",
			Test: "TestRecoverActivatesNoServerBeforeEarlierRepliesExpire", IsBeyondSeeds: true,
		},
		{
			Name: "recover-skips-the-fence", File: "internal/repair/survey.go",
			Old: "slices.Contains(s.unfenced, partition)", New: "false",
			Test: "TestRecoverActivatesNoNewMemberWhileTheOldGroupCanAnswer", IsBeyondSeeds: true,
		},
	})
}
