package mutation

// These mutations break the rules of the queue of writers and of its batches (docs/conditional-writes.md).
func init() {
	addBallotMutations("internal/protocol/proposer", batchMutations)
	addBallotMutations("internal/protocol/replica/queue", queueMutations)
}

var batchMutations = []Mutation{
	{
		Name: "callers-clocks-order-a-batch", File: "clocks.go",
		Old: "reading.MonotonicMicro)", New: "uint64(c.start.receivedAt.UnixMicro())+0*reading.MonotonicMicro)",
	},
	{
		Name: "unchanged-value-needs-no-ballot", File: "exclusive.go",
		Old: " && !c.mayConfirmBase(p, err)", New: "",
		Test: "TestCallThatStoresNoValueExcludesEarlierWrites",
	},
	{
		Name: "next-batch-follows-a-refused-one", File: "series.go",
		Old: "err != nil || !stored.IsStored", New: "err != nil || false && !stored.IsStored",
		Test: "TestSeriesEndsUnlessItsLastVersionIsChosen",
	},
	{
		Name: "announcement-needs-one-sender", File: "batch.go",
		Old: "members.Len() == thresholds.Vouch", New: "members.Len() == 1",
		Test: "TestBatchHasOnlyVouchedAndUndecidedPatches",
	},
	{
		Name: "ticket-result-needs-b-votes", File: "waiting.go",
		Old: "voteCount >= p.thresholds.Vouch", New: "voteCount >= p.thresholds.Vouch-1",
		Test: "TestWaitingCallNeedsAVouchedResult",
	},
	{
		Name: "batch-applies-a-recorded-request", File: "announcement.go",
		Old: "return !isRecorded &&", New: "return (true || isRecorded) &&",
		Test: "TestBatchHasOnlyVouchedAndUndecidedPatches",
	},
	{
		Name: "announced-request-fails-without-effect", File: "announcement.go",
		Old: "c.isDelegated = true", New: "",
		Test: "TestPatchIsAnnouncedForEachValueUntilItsCallerGivesUp",
	},
}

var queueMutations = []Mutation{
	{
		Name: "any-commit-finishes-a-ticket", File: "completion.go",
		Old: "pending.version == committed", New: "true",
		Test: "TestTicketIsFinishedOnlyByTheCommitOfItsEntry",
	},
}
