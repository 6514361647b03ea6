package mutation

// These mutations break the rules by which settle finds a record and fences its auxiliary registers.
// Each needs a forgery, lost disks and a concurrent write at once, so the scripts check them.
func init() {
	const (
		settle    = "internal/repair/settle.go"
		owner     = "internal/repair/settle_owner.go"
		registers = "internal/repair/settle_registers.go"
		fence     = "internal/protocol/conditional/fence.go"
	)
	addMutations([]Mutation{
		{
			Name: "settle-takes-any-id-for-a-record", File: settle,
			Old: "return s.settleUnidentified()", New: "owner = s.record",
			Test: "TestSettleOfAForgeryLeavesTheRecordAlone", IsBeyondSeeds: true,
		},
		{
			Name: "settle-forgets-a-lost-record", File: owner,
			Old: "mergeIDs(holderIDs, s.listLaterSlotHolders())", New: "mergeIDs(holderIDs, nil)",
			Test: "TestLostRecordWithALaterSlotIsNotSettledAsAbsent", IsBeyondSeeds: true,
		},
		{
			Name: "settle-ignores-the-owner", File: settle,
			Old: "s.record = owner", New: "_ = owner",
			Test: "TestSettleOfAForgeryLeavesTheRecordAlone",
		},
		{
			Name: "settle-trusts-a-keyless-version", File: owner,
			Old: "range listedIDs {", New: "range listedIDs[:0] {",
			Test: "TestSettleFindsTheRecordBesideADamagedRegister", IsBeyondSeeds: true,
		},
		{
			Name: "settle-drops-an-unproven-version", File: owner,
			Old: "mergeIDs(holderIDs, dispute.SilentIDs)", New: "dispute.SilentIDs",
			Test: "TestSettleNeedsTheKeyUnlessEveryVersionIsForged", IsBeyondSeeds: true,
		},
		{
			Name: "settle-drops-a-silent-copy", File: owner,
			Old: "mergeIDs(holderIDs, dispute.SilentIDs)", New: "holderIDs",
			Test: "TestSettleNeedsTheKeyUnlessEveryVersionIsForged", IsBeyondSeeds: true,
		},
		{
			Name: "settle-offers-a-replaced-version", File: "internal/repair/settle_choice.go",
			Old: " || version.Less(vouched)", New: "",
			Test: "TestSettleOffersNoVersionBelowAVouchedOne", IsBeyondSeeds: true,
		},
		{
			Name: "settle-rewrites-for-an-unused-pair", File: settle,
			Old: "slices.ContainsFunc(undecided, isOutOfReach)", New: "len(undecided) > 0 && !slices.ContainsFunc(undecided, isInPair)",
			Test: "TestSettleOfAnUnusedPairWritesNoRecord", IsBeyondSeeds: true,
		},
		{
			Name: "settle-fences-the-current-chain", File: settle,
			Old: "slices.ContainsFunc(undecided, isInPair), ", New: "",
			Test: "TestSettleFencesUndecidedAuxiliaryRegisters", IsBeyondSeeds: true,
		},
		{
			Name: "settle-ignores-a-closed-slot", File: settle,
			Old: "isAhead(promise), isAhead(accepted)", New: "isAhead(promise) && version == wire.MaxVersion",
			Test: "TestSettleExceedsTheChainFenceOfAnEarlierRelease", IsBeyondSeeds: true,
		},
		{
			Name: "settle-ignores-a-later-chain", File: settle,
			Old: "isOutOfReach(promise), isOutOfReach(accepted), ", New: "",
			Test: "TestSettleReopensTheSlotsOfADamagedRegister", IsBeyondSeeds: true,
		},
		{
			Name: "rewrite-begins-a-chain", File: registers,
			Old: "// The generation puts", New: "slot.Counter += 4 //",
			Test: "TestSettleKeepsABlindWriteThatIsInFlight", IsBeyondSeeds: true,
		},
		{
			Name: "rewrite-ignores-the-generation", File: registers,
			Old: "s.getGenerationNumber()", New: "0",
			Test: "TestSettleExceedsTheChainFenceOfAnEarlierRelease", IsBeyondSeeds: true,
		},
		{
			Name: "rewrite-without-a-promise", File: registers,
			Old:  "s.storeFence(promise, conditional.NewChainFence(s.record, promise, slot, register.WriteOptions{}))",
			New:  "s.fenceRegisters([]wire.RecordID{promise}, current.Version)",
			Test: "TestSettleKeepsAnUpdateThatAReturningMemberAllows", IsBeyondSeeds: true,
		},
		{
			Name: "rewrite-keeps-the-log", File: registers,
			Old:  "s.storeFence(accepted, conditional.NewChainFence(s.record, accepted, slot, proposal)); err != nil",
			New:  "s.env.Err(); err != nil && proposal.Value == nil",
			Test: "TestProposalThatSettleOmitsDoesNotSucceed", IsBeyondSeeds: true,
		},
		{
			Name: "rewrite-rejects-a-vouched-proposal", File: registers,
			Old: "isVouched = candidate.IsVouched;", New: "isVouched = false;",
			Test: "TestSettleKeepsADecidedValueWhoseWriterIsPaused", IsBeyondSeeds: true,
		},
		{
			Name: "chain-fence-drops-the-proposal", File: fence,
			Old: "stored: proposal.Value", New: "stored: nil",
			Test: "TestSettleKeepsADecidedValueWhoseWriterIsPaused", IsBeyondSeeds: true,
		},
		{
			Name: "chain-fence-allows-ballots", File: fence,
			Old: "slot, markerBallot,", New: "slot, ballot{},",
			Test: "TestChainFenceAdmitsNoBallot", IsBeyondSeeds: true,
		},
		{
			Name: "conflict-on-chain-fence", File: fence,
			Old: "droppedCount: slot.Sequence, ", New: "",
			Test: "TestProposalThatSettleOmitsDoesNotSucceed", IsBeyondSeeds: true,
		},
		{
			Name: "export-opens-auxiliary-registers", File: "internal/records/store.go",
			Old: `key == "" && conditional.IsAuxiliary(`, New: `false && conditional.IsAuxiliary(`,
			Test: "TestValueDecidedUnderTheFormerKeyIsCompleted", TestPackage: "./internal/admin/provision",
			IsBeyondSeeds: true,
		},
		{
			Name: "fence-below-a-lost-slot", File: "internal/repair/recover_partition.go",
			Old: "auxiliary.claims...", New: "auxiliary.claims[:0]...",
			Test: "TestFenceIsAboveTheSlotOfALostVersion", IsBeyondSeeds: true,
		},
	})
}
