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
			Name: "patch-never-deferred", File: patch,
			Old: "!b.document.IsRepeatable(c.ownPatch)", New: "false",
			Test: "TestPatchThatItsCompetitorInvalidatesKeepsTheVersion", IsBeyondSeeds: true,
		},
		{
			Name: "patch-deferred-forever", File: patch,
			Old: "!c.hasDeferred && ", New: "",
			Test: "TestDeferredPatchSucceedsIfItsCompetitorCrashes", IsBeyondSeeds: true,
		},
		{
			Name: "full-queue-refuses-every-writer", File: "internal/protocol/replica/queue.go",
			Old: "reply.TurnCount > 0", New: "false",
			Test: "TestWriterWithoutATicketWaitsBehindAFullQueue", TestPackage: "./internal/protocol/replica", IsBeyondSeeds: true,
		},
		{
			Name: "patch-trusts-missing-receipt", File: batch,
			Old: "return !isKnown || ", New: "return isKnown && ",
			Test: "TestReplayedPatchIsNotAppliedAgain", IsBeyondSeeds: true,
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
			Name: "patch-ignores-slot-before-range", File: batch,
			Old: "max(previous.Sequence-1, 1)", New: "max(previous.Sequence, 1)",
			Test: "TestReplayedPatchIsNotAppliedAgain", IsBeyondSeeds: true,
		},
		{
			Name: "patch-batch-before-range", File: batch,
			Old: "!c.isAnnounced || !p.slot.Less(c.own.FirstSlot)", New: "true",
			Test: "TestReplayedPatchIsNotAppliedAgain", IsBeyondSeeds: true,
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
			Name: "patch-of-any-age", File: announcement,
			Old: "<= maxAnnouncementAge", New: ">= 0",
			Test: "TestOldAnnouncementIsIgnored", IsBeyondSeeds: true,
		},
		{
			Name: "patch-ignores-dropped-entries", File: announcement,
			Old: "l.droppedCount == 0 || ", New: "l.droppedCount < math.MaxUint64 || ",
			Test: "TestWaiterFindsItsOutcomeInTheLog", IsBeyondSeeds: true,
		},
		{
			Name: "patch-ignores-fence", File: announcement,
			Old: "slot.Counter >= l.fenceCounter && ", New: "",
			Test: "TestWaiterFindsItsOutcomeInTheLog", IsBeyondSeeds: true,
		},
		{
			Name: "patch-without-anchor", File: announcement,
			Old: " || slices.Contains(l.winners, anchor)", New: "",
			Test: "TestUndecidedPatchMovesToALaterRange", IsBeyondSeeds: true,
		},
		{
			Name: "patch-unvouched-message", File: messages,
			Old: "set.Len() == c.env.GetThresholds().Vouch", New: "set.Len() == c.env.GetThresholds().Vouch-1",
		},
		{
			Name: "patch-proposed-receipt-is-final", File: messages,
			Old: " && final.Kind == kindFinalReceipt", New: "",
			Test: "TestProposedBatchIsNoOutcome", IsBeyondSeeds: true,
		},
		{
			Name: "patch-unvouched-receipt-kind", File: messages,
			Old: "byte(kindProposedReceipt)}", New: "message[0]}",
			Test: "TestLiarCannotVoidAReceiptByItsKind", IsBeyondSeeds: true,
		},
		{
			Name: "patch-without-stored-receipt", File: messages,
			Old: "return c.isAvailable(replies), err", New: "return len(replies) >= 0, err",
			Test: "TestBatchNeedsAStoredReceipt", IsBeyondSeeds: true,
		},
		{
			Name: "patch-proposed-again", File: batch,
			Old: "err == nil && c.isAnnounced", New: "false",
			Test: "TestWaiterFindsItsOutcomeInTheLog",
		},
		{
			Name: "patch-leaves-open-range", File: announcement,
			Old: "return !slot.Less(a.getEnd())", New: "return !addSlots(slot, 1).Less(a.getEnd()) || slot.Sequence == math.MaxUint64",
			Test: "TestPatchStaysAnnouncedUntilItsRangeEnds", IsBeyondSeeds: true,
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
			Name: "patch-in-shared-import-slot", File: patch,
			Old: "if base.Counter == 0 {", New: "if false {",
			Test: "TestPatchIsNotAppliedToAnOlderImport", IsBeyondSeeds: true,
		},
		{
			Name: "patch-range-includes-proposed-slot", File: patch,
			Old: "first = maxVersion(first, addSlots(log.slot, 1))", New: "",
			Test: "TestAbandonedBatchFailsNoLaterPatch", IsBeyondSeeds: true,
		},
		{
			Name: "queue-ignored-by-newcomers", File: ticket,
			Old: "if t.turnCount > 0 {", New: "if false {",
			Test: "TestNewcomerDoesNotOvertakeTheQueue", IsBeyondSeeds: true,
		},
		{
			Name: "queue-length-from-liars", File: ticket,
			Old: "return values[len(values)-vouch]", New: "return values[len(values)-1]",
			Test: "TestContendersShareTheUpdatesWhateverTheirClocks", BreaksProgress: true,
		},
		{
			Name: "queue-first-backs-off", File: ticket,
			Old: "p.outbids = t.isFirst && ", New: "p.outbids = false && ",
			Test: "TestFirstInQueueOutbidsAnAbandonedRoundAtOnce", IsBeyondSeeds: true,
		},
		{
			Name: "abandoned-round-is-new", File: "internal/protocol/conditional/proposal.go",
			Old: " && !isFirstWait", New: "",
			Test: "TestPutIfOutbidsAnAbandonedRoundAfterOneBackoff", IsBeyondSeeds: true,
		},
	})
}
