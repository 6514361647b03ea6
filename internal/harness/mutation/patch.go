package mutation

// These mutations break the rules of a patch, and of the writers' queue.
func init() {
	const (
		announcement = "internal/protocol/conditional/announcement.go"
		batch        = "internal/protocol/conditional/patch_batch.go"
		messages     = "internal/protocol/conditional/messages.go"
		outcome      = "internal/protocol/conditional/patch_outcome.go"
		patch        = "internal/protocol/conditional/patch.go"
		ticket       = "internal/protocol/conditional/ticket.go"
	)
	addMutations([]Mutation{
		{
			Name: "patch-ignores-receipts", File: batch,
			Old: "!isKnown || decided.findResult(a.ID) != nil", New: "!isKnown || decided.outcomes == nil",
			Test: "TestReplayedPatchIsNotAppliedAgain",
		},
		{
			Name: "patch-without-own-tag", File: batch,
			Old: "p.tag = getTag(p.slot, c.id)", New: "",
			Test: "TestReplayedPatchIsNotAppliedAgain",
		},
		{
			Name: "patch-without-batch-tag", File: batch,
			Old: "p.tag = getTag(p.slot, batchID)", New: "",
			Test: "TestWaiterFindsItsOutcomeInTheLog",
		},
		{
			Name: "patch-twice-in-batch", File: batch,
			Old: "!appliedIDs[other.ID] && ", New: "",
			Test: "TestReplayedPatchIsNotAppliedAgain",
		},
		{
			Name: "patch-before-range", File: announcement,
			Old: "!slot.Less(a.FirstSlot) && ", New: "",
			Test: "TestAnnouncementIsIgnoredInAnEarlierChain",
		},
		{
			Name: "patch-after-range", File: announcement,
			Old: " && slot.Less(a.getEnd())", New: "",
			Test: "TestReplayedPatchIsNotAppliedAgain",
		},
		{
			Name: "patch-unvouched-message", File: messages,
			Old: "set.Len() == c.env.GetThresholds().Vouch", New: "set.Len() == c.env.GetThresholds().Vouch-1",
		},
		{
			Name: "patch-proposed-again", File: batch,
			Old: "err == nil && c.isAnnounced", New: "false",
			Test: "TestWaiterFindsItsOutcomeInTheLog",
		},
		{
			Name: "patch-leaves-open-chain", File: outcome,
			Old: "!isChainClosed(end, accepted)", New: "accepted == wire.MaxVersion",
			Test: "TestPatchLeavesAChainOnlyAfterClosingIt",
		},
		{
			Name: "patch-refused-alone-while-announced", File: patch,
			Old: "refusal != 0 && !c.isAnnounced", New: "refusal != 0",
			Test: "TestPatchStaysAnnouncedUntilItsRangeEnds",
		},
		{
			Name: "patch-unavailable-while-announced", File: patch,
			Old: "c.explainError(register.ErrOutcomeUnknown, ", New: "c.explainError(register.ErrUnavailable, ",
			Test: "TestAnnouncedPatchHasAnUnknownOutcomeAfterItsDeadline",
		},
		{
			Name: "queue-length-from-liars", File: ticket,
			Old: "return values[len(values)-vouch]", New: "return values[len(values)-1]",
			Test: "TestContendersShareTheUpdatesWhateverTheirClocks", BreaksProgress: true,
		},
	})
}
