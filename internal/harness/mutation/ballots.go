package mutation

import "pickett.example/maskstore/internal/harness/simulation"

// addBallotMutations adds mutations of the files in directory, which is also the package of their tests.
func addBallotMutations(directory string, mutations []Mutation) {
	for _, m := range mutations {
		m.File = directory + "/" + m.File
		m.Ballots = simulation.BallotsFromStart
		if m.TestPackage == "" {
			m.TestPackage = "./" + directory
		}
		sourceMutations = append(sourceMutations, m)
	}
}

const simulationPackage = "./internal/harness/simulation"

// These mutations break the rules of ballots.
func init() {
	addBallotMutations("internal/protocol/acceptor", acceptorMutations)
	addBallotMutations("internal/protocol/replica", replicaBallotMutations)
	addBallotMutations("internal/protocol/register", roundMutations)
	addBallotMutations("internal/protocol/proposer", proposerMutations)
	addBallotMutations("internal/protocol/requesttable", requestTableMutations)
	addBallotMutations("internal/repair/agent", routineMutations)
	addBallotMutations("internal/repair/terms", termMutations)
}

var acceptorMutations = []Mutation{
	{
		Name: "exclusive-store-ignores-promise", File: "store.go",
		Old: "case version.RecordBallot.Less(promise):", New: "case version.RecordBallot.Less(promise) && !version.RecordBallot.IsExclusive():",
	},
	{
		Name: "plain-store-ignores-promise", File: "store.go",
		Old: "case version.RecordBallot.Less(promise):", New: "case version.RecordBallot.Less(promise) && version.RecordBallot.IsExclusive():",
	},
	{
		Name: "server-counts-a-commit-in-any-ballot", File: "store.go",
		Old: "version.RecordBallot == committed.RecordBallot && ", New: "",
	},
	{
		Name: "replayed-version-counts", File: "store.go",
		Old: "h == HoldingDurable ||", New: "h == HoldingDurable || h == HoldingReplayed ||",
		Test: "TestVersionThatWasPendingAtTheStartIsMarkedUntilItIsCommitted", TestPackage: replicaPackage, NeedsSchedule: true,
	},
	{
		Name: "store-omits-highest-round", File: "promise.go",
		Old: "max(ballot.Round, highestRound)", New: "max(ballot.Round, 0)",
		Test: "TestMemberWithAHigherRoundAcceptsLaterWrites", TestPackage: simulationPackage, NeedsSchedule: true,
	},
	{
		Name: "query-promises-nothing", File: "promise.go",
		Old: "p.raisePromise(record, promise)", New: "if promise.IsExclusive() { p.raisePromise(record, promise) }",
		Test: "TestSharedPromiseRefusesAnEarlierEdit", TestPackage: replicaPackage, NeedsSchedule: true,
	},
	{
		Name: "admission-promises-nothing", File: "promise.go",
		Old: "p.raisePromise(record, ballot)", New: "",
		Test: "TestRemovalKeepsThePromise", TestPackage: replicaPackage, NeedsSchedule: true,
	},
	{
		Name: "restart-sets-no-floor", File: "partition.go",
		Old: "wire.RecordBallot{Term: p.report.Floor}", New: "wire.RecordBallot{}",
	},
}

var replicaBallotMutations = []Mutation{
	{
		Name: "write-back-ignores-promise", File: "store.go",
		Old: "if verdict == acceptor.VerdictRefuse {",
		New: "if request.IsWriteBack { verdict = r.judgeUpload(p, wire.KindInstall, record, &version) }\nif verdict == acceptor.VerdictRefuse {",
	},
	{
		Name: "refused-store-is-retained", File: "store.go",
		Old: "return p.refuseStore(record, reply)", New: "r.retainLateVersion(now, p, request)\nreturn p.refuseStore(record, reply)",
	},
	{
		Name: "unsynced-version-is-hidden", File: "view.go",
		Old: "v == viewOfWriter || ", New: "",
		Test: "TestWritersSeeUnsyncedVersionsAsMarked",
	},
	{
		Name: "query-ignores-pending-table", File: "promises.go",
		Old: "pending[index].location.TableBytes > 0", New: "false",
		Test: "TestWritersSeeUnsyncedVersionsAsMarked",
	},
	{
		Name: "superseded-counts-as-committed", File: "lookup.go",
		Old: "held.holding == acceptor.HoldingCommitted &&", New: "version.Less(committed.version) &&",
		Test: "TestSupersededVersionIsAcknowledgedAndReportsItsCommit",
	},
}

// routineMutations let a vote that drops a version go unnoticed.
var routineMutations = []Mutation{
	{
		Name: "removal-is-routine", File: "abandoned.go", Old: "a.NewPager(", New: "a.routine.NewPager(",
		Test: "TestOnlyTheVoteOfARemovalInspectsAHealthyGroup", TestPackage: simulationPackage, NeedsSchedule: true,
	},
	{
		Name: "catch-up-is-routine", File: "agent.go", Old: "agent.routine = routine", New: "agent.routine, agent.Replicator = routine, routine",
		Test: "TestWriterWithAStoppedClockCountsNoLostCopy", TestPackage: simulationPackage, NeedsSchedule: true,
	},
}

var roundMutations = []Mutation{
	{
		Name: "full-members-wait-for-the-retry", File: "stabilize.go",
		Old: "o.backingOff &^= c.requested.mayBeFull", New: "",
		Test: "TestStoreThatNeedsFullMembersIsRepeatedAtOnceAsAWriteBack", NeedsSchedule: true,
	},
	{
		Name: "one-member-paces-writes", File: "prepare_pacing.go",
		Old: "selectVouchedNumber(rates, r.thresholds)", New: "max(selectVouchedNumber(rates, r.thresholds), rates[len(rates)-1])",
		Test: "TestLiarsCauseNoStoreDelay", NeedsSchedule: true,
	},
	{
		Name: "prior-inspection-in-any-window", File: "evidence.go",
		Old: "c.requested.isNew = false", New: "",
		Test: "TestOnlyInspectionsFromBeforeTheFirstStoreArePrior", NeedsSchedule: true,
	},
	{
		Name: "prior-inspection-in-any-epoch", File: "store.go",
		Old: "s.options.IsNew = false", New: "",
		Test: "TestOnlyInspectionsFromBeforeTheFirstStoreArePrior", NeedsSchedule: true,
	},
	{
		Name: "reader-counts-a-commit-in-any-ballot", File: "decision.go",
		Old: "claim.RecordBallot == version.RecordBallot && ", New: "",
		Test: "TestCommitOfAHigherBallotDoesNotStabilizeAVersion",
	},
	{
		Name: "reader-ignores-commit-flag", File: "evidence.go",
		Old: "reply.OnceCommitted.Contains(position)", New: "false",
		Test: "TestOnceCommittedVersionIsStable", NeedsSchedule: true,
	},
	{
		Name: "read-has-no-empty-ballot", File: "read_refusals.go",
		Old: "r.emptyBallot.advance()", New: "",
		Test: "TestRefusedWriteBackEndsWithAnEmptyBallot", BreaksProgress: true,
	},
	{
		Name: "readers-share-every-nonce", File: "empty_ballot.go",
		Old: "sha256.Sum256(encoded)", New: "sha256.Sum256(encoded[:0])",
		Test: "TestEachVersionHasItsOwnNonce", NeedsSchedule: true,
	},
	{
		Name: "empty-ballot-repeats-a-stale-version", File: "prepare_base.go",
		Old: "!p.requiredBase.IsZero() && c.version != p.requiredBase", New: "false",
		Test: "TestEmptyBallotDoesNotRepeatAVersionThatIsNoLongerFresh", NeedsSchedule: true,
	},
	{
		Name: "unpromised-page-excludes", File: "prepare_base.go",
		Old: "r.nonSources = ^p.sources", New: "",
		Test: "TestOnlyMembersThatPromisedTheBallotExclude",
	},
	{
		Name: "further-pages-come-from-reads", File: "read_pages.go",
		Old: "r.prepare != nil {", New: "r.prepare != nil && cursor.IsZero() {",
		Test: "TestFurtherPagesComeFromPrepares", NeedsSchedule: true,
	},
	{
		Name: "query-ignores-counters", File: "prepare_ballot.go",
		Old: "p.summaries[member].counter <= counter", New: "counter >= 0",
		Test: "TestSharedBallotExcludesEveryHigherCounter", NeedsSchedule: true,
	},
	{
		Name: "prepare-needs-only-exclusions", File: "prepare_ballot.go",
		Old: "ballot) < r.thresholds.WriteQuorum", New: "ballot) < r.thresholds.Exclusion",
		Test: "TestLateAttemptNeedsThePromisesOfAWriteQuorum", NeedsSchedule: true,
	},
	{
		Name: "divergent-rounds-stay-apart", File: "prepare_ballot.go",
		Old: "missingCount <= 0 && !p.hasAligned", New: "false",
		Test: "TestPrepareAlignsDivergentRoundsAtOnce", NeedsSchedule: true,
	},
	{
		Name: "lone-round-is-trusted", File: "contention.go",
		Old: "min(promise.Round, vouched.Round+maxRoundJump)", New: "max(promise.Round, 0)",
		Test: "TestLiarsCannotInflateTheNextBallot",
	},
	{
		Name: "whole-ballot-is-voted", File: "contention.go",
		Old: "	return Contention{Vouched: vouched,",
		New: `if index := len(promises) - thresholds.Vouch; index >= 0 {
				vouched.Round = slices.SortedFunc(slices.Values(promises), wire.RecordBallot.Compare)[index].Round
			}
			return Contention{Vouched: vouched,`,
		Test: "TestLiarsCannotInflateTheNextBallot", NeedsSchedule: true,
	},
}

var proposerMutations = []Mutation{
	{
		Name: "equal-nonces", File: "steps.go",
		Old: "options.Minimum.Nonce = drawNonzero(c.env)", New: "options.Minimum.Nonce = 1",
	},
	{
		Name: "refused-write-succeeds", File: "steps.go",
		Old: "return stored, err", New: "stored.IsStored = true\nreturn stored, err",
	},
	{
		Name: "proposer-ignores-generations", File: "steps.go",
		Old: "reply.Generation > c.epoch", New: "false",
		Test: "TestNewGenerationEndsOnlyACallThatHasProposed", NeedsSchedule: true,
	},
	{
		Name: "unstable-base-answers", File: "exclusive.go",
		Old: "result != nil && prepared.IsBaseStable &&", New: "result != nil &&",
		Test: "TestRepeatedRequestReturnsItsEntry",
	},
	{
		Name: "conflict-is-not-recorded", File: "exclusive.go",
		Old: " || c.request.ID != 0", New: "",
		Test: "TestConflictIsStoredOnlyIfItCouldChange",
	},
	{
		Name: "two-proposals-are-open", File: "exclusive.go",
		Old: "case c.open != nil, ", New: "case ",
		Test: "TestChangeRunsAgainOnlyOnceItsLastResultIsExcluded", NeedsSchedule: true,
	},
	{
		Name: "callback-sees-an-unstable-base", File: "exclusive.go",
		Old: "c.request.NeedsStableBase && ", New: "false && ",
		Test: "TestCallbackSeesOnlyStableVersions", NeedsSchedule: true,
	},
	{
		Name: "plain-write-drops-table", File: "exclusive.go",
		Old: "c.addEntries(table, p)", New: "if c.request.isPlain() { *table = requesttable.Table{} }\nc.addEntries(table, p)",
	},
	{
		Name: "base-is-no-anchor", File: "exclusive.go",
		Old: "c.lowerAnchor(prepared.Base.Version.Position())", New: "",
		Test: "TestEvictedEntryMakesTheOutcomeUnknown",
	},
	{
		Name: "etag-is-no-anchor", File: "call.go",
		Old: "c.lowerAnchor(request.Expected.Position())", New: "",
		Test: "TestEvictedEntryMakesTheOutcomeUnknown", NeedsSchedule: true,
	},
	{
		Name: "lower-version-closes-a-proposal", File: "proposal.go",
		Old: "!stable.Less(c.open.lastVersion)", New: "true",
		Test: "TestPlainWriteIsNotReplacedByAVersionBelowItsOwn",
	},
	{
		Name: "counter-below-target", File: "proposal.go",
		Old: "max(highestCounter+1, c.targetCounter)", New: "highestCounter + 1",
		Test: "TestPlainWriteKeepsItsTargetCounter",
	},
	{
		Name: "plain-write-resends-early", File: "plain.go",
		Old: "return c.request.isPlain() && c.open == nil", New: "return c.request.isPlain()",
		Test: "TestPlainWriteIsNotReplacedByAVersionBelowItsOwn",
	},
	{
		Name: "refused-plain-write-always-repeats", File: "plain.go",
		Old: "return version.Counter >=", New: "return false && version.Counter >=",
	},
	{
		Name: "creation-replaces-plain-write", File: "plain.go",
		Old: " && version.GetOrigin() != 0", New: "",
		Test: "TestCreationDoesNotReplaceAPlainWrite", NeedsSchedule: true,
	},
	{
		Name: "earlier-write-replaces-plain-write", File: "plain.go",
		Old: " && !c.isEarlierWrite(version)", New: "",
		Test: "TestPlainWriteIsNotReplacedByOneThatBeganBeforeIt", NeedsSchedule: true,
	},
	{
		Name: "replaced-value-is-not-delivered", File: "delivery.go",
		Old: "runStep(c, c.env.Store, options)", New: "options, error(nil)",
		Test: "TestReplacedWriteDeliversItsValueBeforeItSucceeds", NeedsSchedule: true,
	},
}

var requestTableMutations = []Mutation{
	{
		Name: "eviction-keeps-horizon", File: "table.go",
		Old: "t.RaiseHorizon(oldest.ETag.Position())", New: "",
		Test: "TestEvictionRaisesTheHorizon",
	},
}

var termMutations = []Mutation{
	{
		Name: "floor-adds-one-term", File: "decision.go",
		Old: "floorDistance = 2", New: "floorDistance = 1",
		Test: "TestFloorExceedsAPromiseInATermThatOnlyTheRestartedServerHad", TestPackage: simulationPackage, NeedsSchedule: true,
	},
	{
		Name: "advance-skips-quorum", File: "decision.go",
		Old: "min(target, p.complete+1)", New: "target",
		Test: "TestNextTermNeedsAWriteQuorumOfItsPredecessor", NeedsSchedule: true,
	},
	{
		Name: "empty-disk-reports-term", File: "decision.go",
		Old: "countByState[report.State]++", New: "countByState[max(report.State, wire.TermKept)]++",
		Test: "TestFindFloor", NeedsSchedule: true,
	},
}
