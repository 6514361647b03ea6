package mutation

// These mutations break the generations, suspensions and minimum epochs that settle and recover sign.
func init() {
	const (
		suspension = "internal/repair/settle_suspension.go"
		generation = "internal/repair/recover_generation.go"
		partition  = "internal/repair/recover_partition.go"
		server     = "internal/protocol/replica/membership.go"
		client     = "internal/protocol/conditional/generation.go"
	)
	addMutations([]Mutation{
		{
			Name: "rerun-trusts-the-vote", File: "internal/repair/settle.go",
			Old: "err == nil && s.wasInterrupted()", New: "s.wasInterrupted() && s.suspension == nil:\n\t\terr = errNeedsSuspension\n\tcase false",
			Test: "TestWritesOfAFailedSettleDoNotReturnAfterTheRerun", IsBeyondSeeds: true,
		},
		{
			Name: "failed-settle-resumes", File: suspension,
			Old: " && !s.hasWritten", New: "",
			Test: "TestWritesOfAFailedSettleDoNotReturnAfterTheRerun", IsBeyondSeeds: true,
		},
		{
			Name: "server-ignores-a-suspension", File: "internal/protocol/replica/lookup.go",
			Old: "isSuspended && role != pki.RoleRepair", New: "isSuspended && role == pki.RoleClient",
			Test: "TestNoWriteIsAcknowledgedWhileSettleStoresItsChoice", IsBeyondSeeds: true,
		},
		{
			Name: "settle-ignores-a-new-write", File: suspension,
			Old: "dispute.HasChanged = ", New: "_ = ",
			Test: "TestSettleKeepsAWriteFromJustBeforeItsSuspension", IsBeyondSeeds: true,
		},
		{
			Name: "settle-trusts-old-servers", File: suspension,
			Old: "s.checkSuspension()", New: "s.env.Err()",
			Test: "TestSettleWritesNothingUnlessAWriteQuorumEnforcesTheSuspension", IsBeyondSeeds: true,
		},
		{
			Name: "settle-ends-any-suspension", File: suspension,
			Old: "entry.Generation != s.generation", New: "entry.Generation == 0",
			Test: "TestSettleEndsOnlyItsOwnSuspension", IsBeyondSeeds: true,
		},
		{
			Name: "choice-ignores-the-generation", File: "internal/repair/settle_choice.go",
			Old: ")*generationStep", New: ")*0",
			Test: "TestSettleExceedsAnEarlierChoiceAfterTheClockIsSetBack", IsBeyondSeeds: true,
		},
		{
			Name: "generation-stops-every-record", File: suspension,
			Old: "s.generation = next.Epoch", New: "s.generation, next.Recovery.MinGeneration = next.Epoch, next.Epoch",
			Test: "TestSettleStopsNoWriterOfAnotherRecord", IsBeyondSeeds: true,
		},
		{
			Name: "recover-keeps-the-generation", File: generation,
			Old: "next.Recovery.MinGeneration = next.Epoch", New: "",
			Test: "TestPatchPausedAcrossARecoveryAppliesOnce", IsBeyondSeeds: true,
		},
		{
			Name: "read-ignores-the-generation", File: client,
			Old: "result.Generation > e.epoch", New: "false",
			Test: "TestWriteThatTookEffectReportsNoConflictAfterARecovery", IsBeyondSeeds: true,
		},
		{
			Name: "store-ignores-the-generation", File: "internal/coordinator/engine/job.go",
			Old: "epoch := j.writeOptions.Epoch", New: "epoch := uint64(0)",
			Test: "TestConditionalWritePausedAcrossARecoveryReplacesNoLaterEdit", IsBeyondSeeds: true,
		},
		{
			Name: "blind-write-ignores-the-generation", File: "internal/coordinator/engine/job.go",
			Old: "epoch = e.view.clusterMap.Epoch", New: "epoch = 0",
			Test: "TestBlindWritePausedAcrossARecoveryReplacesNoLaterEdit", IsBeyondSeeds: true,
		},
		{
			Name: "batch-ignores-the-generation", File: "internal/protocol/conditional/patch_batch.go",
			Old: "other.generation == b.base.Generation && ", New: "",
			Test: "TestPatchPausedAcrossARecoveryAppliesOnce", IsBeyondSeeds: true,
		},
		{
			Name: "ignored-server-returns", File: generation,
			Old: "minEpochs[id] = next.Epoch", New: "",
			Test: "TestDirectoryThatMissedARecoveryStaysOutOfService", IsBeyondSeeds: true,
		},
		{
			Name: "old-disk-returns", File: generation,
			Old: "minEpochs[id] = r.clusterMap.Epoch", New: "minEpochs[id] = r.clusterMap.Epoch - 1",
			Test: "TestDirectoryThatMissedARecoveryStaysOutOfService", IsBeyondSeeds: true,
		},
		{
			Name: "refusing-server-answers-clients", File: "internal/protocol/replica/lookup.go",
			Old: "mapID.Epoch < r.refusedMinEpoch", New: "false",
			Test: "TestServerThatKnowsOfAMissedRecoveryCompletesNoWrite", IsBeyondSeeds: true,
		},
		{
			Name: "refusing-server-answers-the-administrator", File: "internal/protocol/replica/lookup.go",
			Old: "role != pki.RoleRepair && mapID.Epoch", New: "role == pki.RoleClient && mapID.Epoch",
			Test: "TestServerThatKnowsOfAMissedRecoveryCompletesNoWriteOfTheAdministrator", IsBeyondSeeds: true,
		},
		{
			Name: "server-forgets-its-refusal", File: server,
			Old: "max(r.refusedMinEpoch, ", New: "max(0, ",
			Test: "TestDirectoryThatMissedARecoveryStaysOutOfService", IsBeyondSeeds: true,
		},
		{
			Name: "recover-names-a-restarting-server", File: partition,
			Old: "restartTimeout = 5 * time.Second", New: "restartTimeout = 0 * time.Second",
			Test: "TestRecoverCountsTheCopiesOfAServerThatRestarts", IsBeyondSeeds: true,
		},
		{
			Name: "restarted-server-is-silent", File: "internal/repair/survey.go",
			Old: "g.hasRestarted[id] = true", New: "pages[index] = nil",
			Test: "TestRecoverCountsTheCopiesOfAServerThatRestarts", IsBeyondSeeds: true,
		},
		{
			Name: "second-recover-ignores-claims", File: partition,
			Old: "auxiliary.claims...) {", New: "auxiliary.claims...) {\n\t\t\tif !p.isUnproven {\n\t\t\t\tcontinue\n\t\t\t}",
			Test: "TestRepeatedRecoverKeepsAStaleRecordUndecided", IsBeyondSeeds: true,
		},
		{
			Name: "recover-suspends-nothing", File: generation,
			Old: "next.Recovery.SuspendPartitions(partitions)", New: "next.Recovery.SuspendPartitions([]uint32{1})",
			Test: "TestRecoveredPartitionRefusesClientsUntilItIsResumed", IsBeyondSeeds: true,
		},
		{
			Name: "server-ignores-a-suspended-partition", File: "internal/protocol/replica/lookup.go",
			Old: "return role == pki.RoleClient && ", New: "return false && ",
			Test: "TestRecoveredPartitionRefusesClientsUntilItIsResumed", IsBeyondSeeds: true,
		},
		{
			Name: "restore-ends-a-later-suspension", File: "internal/repair/restore.go",
			Old: "next.Recovery.RecoveredEpoch != suspended.Recovery.RecoveredEpoch", New: "false",
			Test: "TestRecoveredPartitionRefusesClientsUntilItIsResumed", IsBeyondSeeds: true,
		},
		{
			Name: "survey-omits-former-members", File: "internal/cluster/history.go",
			Old: "next.Recovery.ChangeEpoch = next.Epoch", New: "next.Recovery.ChangeEpoch = 0",
			Test: "TestRecoverUsesTheMembersThatEarlierEpochsRemoved", IsBeyondSeeds: true,
		},
		{
			Name: "oversized-partition-fails", File: "internal/repair/recover.go",
			Old: "len(partitions) > 1 && ", New: "false && ",
			Test: "TestRecoverKeepsALargePartitionOfTheLastSurvivors", IsBeyondSeeds: true,
		},
		{
			Name: "recover-trusts-a-changed-disk", File: generation,
			Old: "len(restartedIDs) > 0", New: "false",
			Test: "TestDiskThatIsAbsentForPartOfARecoveryRevivesNoVersion", IsBeyondSeeds: true,
		},
		{
			Name: "earlier-fence-hides-an-outcome", File: "internal/protocol/conditional/patch_outcome.go",
			Old: "log.droppedCount == c.droppedCount", New: "false",
			Test: "TestPatchAfterAChainFenceSurvivesABlindWrite", IsBeyondSeeds: true,
		},
		{
			Name: "later-fence-hides-no-outcome", File: "internal/protocol/conditional/patch_outcome.go",
			Old: "log.droppedCount == c.droppedCount", New: "true",
			Test: "TestPatchThatSettleKeepsIsNotAppliedAgain", IsBeyondSeeds: true,
		},
		{
			Name: "incomplete-member-vouches", File: "internal/protocol/register/sources.go",
			Old: "if reply.State != wire.StateIncomplete {", New: "if true {",
			Test: "TestIncompleteMemberAndLiarsReviveNoDroppedVersion", IsBeyondSeeds: true,
		},
		{
			Name: "retired-servers-vouch", File: "internal/repair/survey.go",
			Old: "case index < g.GroupSize:", New: "default:",
			Test: "TestRecoverUsesTheMembersThatEarlierEpochsRemoved", IsBeyondSeeds: true,
		},
		{
			Name: "settle-completes-an-overtaken-write", File: "internal/repair/survey.go",
			Old: " && !g.isOvertakenByEdit(c, version)", New: "",
			Test: "TestSettleCompletesNoFailedWriteThatAnEditHasPassed", IsBeyondSeeds: true,
		},
		{
			Name: "interrupted-recover-excludes-disks", File: server,
			Old: "awaitsRestore := ", New: "awaitsRestore := false && ",
			Test: "TestOriginalDisksCountAfterAnInterruptedRecover", IsBeyondSeeds: true,
		},
		{
			Name: "lost-manifest-excludes-a-server", File: server,
			Old: "p.state != wire.StateIncomplete && p.committed", New: "p.committed",
			Test: "TestServerWithoutManifestsReturnsAfterARecovery", IsBeyondSeeds: true,
		},
		{
			Name: "later-recovery-readmits-a-directory", File: server,
			Old: "ResumedEpoch <= epoch", New: "ResumedEpoch < minEpoch",
			Test: "TestLaterRecoveryReadmitsNoDirectoryThatMissedAnEarlierOne", IsBeyondSeeds: true,
		},
		{
			Name: "incomplete-members-confirm-each-other", File: "internal/repair/comparison.go",
			Old: "entry.State) != wire.StateIncomplete", New: "entry.State) <= wire.StateIncomplete",
			Test: "TestDirectoriesWithoutManifestsReviveNoDroppedVersion", IsBeyondSeeds: true,
		},
		{
			Name: "recover-skips-a-committed-write", File: "internal/repair/survey.go",
			Old: "return false // The write has succeeded", New: "// The write has succeeded",
			Test: "TestReturnedDisksOutrankARestoredValue", IsBeyondSeeds: true,
		},
		{
			Name: "settle-signs-for-full-disks", File: "internal/admin/membership/recovery.go",
			Old: "canStore(&reply.Control.Server)", New: "true",
			Test: "TestSettleSignsNoMapThatFullDisksCannotStore", IsBeyondSeeds: true,
		},
	})
}
