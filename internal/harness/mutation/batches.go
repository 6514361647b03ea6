package mutation

// These mutations break the rules of the queue of writers and of its batches (docs/conditional-writes.md).
func init() {
	addBallotMutations("internal/protocol/proposer", batchMutations)
	addBallotMutations("internal/protocol/replica/queue", queueMutations)
}

var batchMutations = []Mutation{
	{
		Name: "batch-needs-no-proof-of-its-order", File: "clocks.go",
		Old: "voteCount >= vouchCount", New: "true",
		Test: "TestFailedPatchPrecedesThoseThatBeganLater", NeedsSchedule: true,
	},
	{
		Name: "callers-clocks-order-a-batch", File: "clocks.go",
		Old: "reading.MonotonicMicro)", New: "uint64(c.start.receivedAt.UnixMicro())+0*reading.MonotonicMicro)",
	},
	{
		Name: "writer-uses-its-own-clock", File: "clocks.go",
		Old: "voteOnTime(readings, now)", New: "now",
		Test: "TestWritersClockNeitherDatesNorExpiresRequests", NeedsSchedule: true,
	},
	{
		Name: "unchanged-value-needs-no-ballot", File: "exclusive.go",
		Old: " && !c.mayConfirmBase(p, err)", New: "",
		Test: "TestCallThatStoresNoValueExcludesEarlierWrites",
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
	{
		Name: "patch-applies-to-a-later-value", File: "batch.go",
		Old: "other.BaseID != base.ValueID()", New: "false",
		Test: "TestBatchHasOnlyVouchedAndUndecidedPatches", NeedsSchedule: true,
	},
	{
		Name: "abandoned-write-takes-a-later-ballot", File: "exclusive.go",
		Old: "err := c.checkGuard(); err != nil", New: "err := c.checkGuard(); err != nil && c.open == nil",
		Test: "TestAbandonedWriteIsNotRepeatedInALaterBallot", NeedsSchedule: true,
	},
	{
		Name: "batch-ignores-the-horizon", File: "announcement.go",
		Old: "a.Anchor.Less(table.Horizon) || ", New: "",
		Test: "TestBatchOmitsAPatchWhoseEntryMayBeEvicted", NeedsSchedule: true,
	},
	{
		Name: "batch-ignores-evicted-refusals", File: "announcement.go",
		Old: "!table.RefusalHorizon.Less(a.Anchor)", New: "false",
		Test: "TestBatchHasOnlyVouchedAndUndecidedPatches", NeedsSchedule: true,
	},
	{
		Name: "batch-applies-two-copies", File: "batch.go",
		Old: "!isCopy && ", New: "(true || isCopy) && ",
		Test: "TestBatchHasOnlyVouchedAndUndecidedPatches", NeedsSchedule: true,
	},
	{
		Name: "batch-ignores-the-generation", File: "batch.go",
		Old: " || other.Generation != c.generation", New: "",
		Test: "TestBatchHasOnlyVouchedAndUndecidedPatches", NeedsSchedule: true,
	},
	{
		Name: "batch-mixes-patches-and-replacements", File: "batch.go",
		Old: " || other.Kind != c.request.selectAnnouncementKind()", New: "",
		Test: "TestBatchRecordsEachOutcome", NeedsSchedule: true,
	},
	{
		Name: "batch-is-repeated-after-a-refusal", File: "batch.go",
		Old: "return !member.isUndecidedIn(table, now)", New: "return false",
		Test: "TestBatchIsNotRepeatedAfterAnotherWriterHasRefusedItsPatch", NeedsSchedule: true,
	},
}

var queueMutations = []Mutation{
	{
		Name: "any-commit-finishes-a-ticket", File: "completion.go",
		Old: "pending.version == committed", New: "true",
		Test: "TestTicketIsFinishedOnlyByTheCommitOfItsEntry",
	},
	{
		Name: "prepare-preempts-plain-writers", File: "table.go",
		Old: "q.hasSharedTurn = t.shared.isProtected(now, record)", New: "",
		Test: "TestPrepareWaitsForThePlainWritersThatHaveAPromise", NeedsSchedule: true, BreaksProgress: true,
	},
	{
		Name: "held-counter-always-delays-a-ticket", File: "queue.go",
		Old: "if isNew {\n\t\tt.coverIfReached", New: "if true {\n\t\tt.coverIfReached",
		Test: "TestHeldCounterDelaysAPlainTicketOnlyOnce", NeedsSchedule: true, BreaksProgress: true,
	},
}
