package mutation

// These mutations break the rules of settle and recover for old and returning disks.
func init() {
	const (
		sources   = "internal/repair/survey_sources.go"
		partition = "internal/repair/recover_partition.go"
		settle    = "internal/repair/settle.go"
	)
	addMutations([]Mutation{
		{
			Name: "catch-up-copies-a-dropped-version", File: "internal/repair/comparison.go",
			Old: "findVouchedVersions(selectCompleteEntries(listings, entries[:rule.GroupSize]),", New: "findVouchedVersions(entries[:rule.GroupSize],",
			Test: "TestRestartedGroupCopiesNoDroppedVersionToAnEmptyMember", IsBeyondSeeds: true,
		},
		{
			Name: "later-recovery-selects-a-dropped-version", File: sources,
			Old: "mayBeDropped := ", New: "mayBeDropped := false && ",
			Test: "TestLaterRecoveryPrefersNoDroppedVersionToASurvivingWrite", IsBeyondSeeds: true,
		},
		{
			Name: "choice-outranks-returned-disks", File: sources,
			Old: "isProvisionalChoice := ", New: "isProvisionalChoice := false && ",
			Test: "TestReturnedDisksDisputeAChoiceThatWasMadeWithoutThem", IsBeyondSeeds: true,
		},
		{
			Name: "agent-overwrites-returned-disks", File: "internal/protocol/replica/returned_disk.go",
			Old: "p.hadRecordsAtOpening &&", New: "false &&",
			Test: "TestReturnedDisksDisputeAChoiceThatWasMadeWithoutThem", IsBeyondSeeds: true,
		},
		{
			Name: "restore-ignores-returned-disks", File: "internal/repair/restore.go",
			Old: "len(ids) > 0", New: "false",
			Test: "TestRestoreWaitsForReturnedDisksButNotForEmptiedOnes", IsBeyondSeeds: true,
		},
		{
			Name: "unrelated-map-ends-a-suspension", File: "internal/protocol/replica/membership.go",
			Old: "omitsSuspension := ", New: "omitsSuspension := false && ",
			Test: "TestMapFromBeforeARecoveryEndsNoSuspension", IsBeyondSeeds: true,
		},
		{
			Name: "recover-trusts-unchecked-disks", File: sources,
			Old: "Thresholds: g.Thresholds}", New: "Thresholds: g.Thresholds, allowsRecovering: true}",
			Test: "TestRecoverTakesNoOldDisksForProof", IsBeyondSeeds: true,
		},
		{
			Name: "recover-suspends-a-restarted-group", File: partition,
			Old: "return ErrUncheckedSurvivors", New: "_ = ErrUncheckedSurvivors",
			Test: "TestRecoverLeavesARestartedGroupToTheAgents", IsBeyondSeeds: true,
		},
		{
			Name: "settle-reads-unchecked-disks", File: settle,
			Old: "if isUndecidable(", New: "if false && isUndecidable(",
			Test: "TestSettleWithoutAnAgentTakesNoOldDiskForCurrent", IsBeyondSeeds: true,
		},
		{
			Name: "recovered-members-are-sources", File: partition,
			Old: "c = c.withoutSources()", New: "_ = c",
			Test: "TestTwoReturnedDisksDisputeARecoveredAbsence", IsBeyondSeeds: true,
		},
		{
			Name: "disputed-record-stays-active", File: "internal/protocol/replica/recovery.go",
			Old: "p.setUndecided(record, wire.StateIncomplete)", New: "",
			Test: "TestTwoReturnedDisksDisputeARecoveredAbsence", IsBeyondSeeds: true,
		},
		{
			Name: "dropped-version-is-a-claim", File: "internal/protocol/register/stabilize.go",
			Old: "isSuperseded := reply.State == wire.StateIncomplete", New: "isSuperseded := false",
			Test: "TestDroppedVersionAndLiarsProveNoStability", IsBeyondSeeds: true,
		},
		{
			Name: "agent-excludes-a-returned-pending-write", File: "internal/repair/comparison.go",
			Old: "if rule.followsRecovery {", New: "if false {",
			Test: "TestDroppedPendingVersionReplacesNoLaterWrite", IsBeyondSeeds: true,
		},
		{
			Name: "listing-revives-a-dropped-version", File: sources,
			Old: "return !g.awaitsRestore() && ", New: "return false && ",
			Test: "TestRecoverRevivesNoDroppedVersionOfAnAbsentRecord", IsBeyondSeeds: true,
		},
		{
			Name: "catch-up-keeps-a-dropped-pending-version", File: "internal/repair/catchup_pass.go",
			Old: "Recovery.RecoveredEpoch != 0", New: "Recovery.IsPartitionSuspended(partition)",
			Test: "TestDroppedPendingVersionReplacesNoLaterWrite", IsBeyondSeeds: true,
		},
		{
			Name: "copy-ahead-vouches-in-a-listing", File: sources,
			Old: " && c[index].State != wire.StateIncomplete", New: "",
			Test: "TestCopyAheadAndLiarsReviveNoDroppedVersion", IsBeyondSeeds: true,
		},
		{
			Name: "copy-ahead-vouches-in-a-read", File: "internal/protocol/register/sources.go",
			Old: "if reply.State != wire.StateIncomplete {", New: "if true {",
			Test: "TestCopyAheadAndLiarsReviveNoDroppedVersion", IsBeyondSeeds: true,
		},
		{
			Name: "recover-activates-a-dropped-version", File: partition,
			Old: " || outcome.ahead.Contains(member)", New: "",
			Test: "TestCommandsReviveNoDroppedVersionOfIncompleteMembers", IsBeyondSeeds: true,
		},
		{
			Name: "settle-activates-a-dropped-version", File: settle,
			Old: " || c.mayHaveDroppedVersion(member, version)", New: "",
			Test: "TestCommandsReviveNoDroppedVersionOfIncompleteMembers", IsBeyondSeeds: true,
		},
		{
			Name: "request-trusts-a-lost-log", File: "internal/protocol/conditional/request.go",
			Old: "log.slot.Less(slot)", New: "false",
			Test: "TestRequestWhoseLogIsLostHasAnUnknownOutcome", TestPackage: "./internal/protocol/conditional", IsBeyondSeeds: true,
		},
		{
			Name: "failed-recover-resumes", File: "internal/repair/recover.go",
			Old: " && r.err == nil {", New: " {",
			Test: "TestFailedRecoverEndsNoSuspension", IsBeyondSeeds: true,
		},
	})
}
