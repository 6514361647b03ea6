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

// These mutations break the rules of ballots.
func init() {
	addBallotMutations("internal/protocol/acceptor", acceptorMutations)
	addBallotMutations("internal/protocol/replica", replicaBallotMutations)
	addBallotMutations("internal/protocol/register", roundMutations)
	addBallotMutations("internal/protocol/proposer", proposerMutations)
	addBallotMutations("internal/protocol/requesttable", requestTableMutations)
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

var roundMutations = []Mutation{
	{
		Name: "reader-counts-a-commit-in-any-ballot", File: "decision.go",
		Old: "claim.RecordBallot == version.RecordBallot && ", New: "",
		Test: "TestCommitOfAHigherBallotDoesNotStabilizeAVersion",
	},
	{
		Name: "read-has-no-empty-ballot", File: "read_refusals.go",
		Old: "r.emptyBallot.advance()", New: "",
		Test: "TestRefusedWriteBackEndsWithAnEmptyBallot", BreaksProgress: true,
	},
	{
		Name: "unpromised-page-excludes", File: "prepare_base.go",
		Old: "r.nonSources = ^p.sources", New: "",
		Test: "TestOnlyMembersThatPromisedTheBallotExclude",
	},
	{
		Name: "lone-round-is-trusted", File: "contention.go",
		Old: "min(promise.Round, vouched.Round+maxRoundJump)", New: "max(promise.Round, 0)",
		Test: "TestLiarsCannotInflateTheNextBallot",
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
		Name: "plain-write-drops-table", File: "exclusive.go",
		Old: "c.addEntries(table, p)", New: "if c.request.isPlain() { *table = requesttable.Table{} }\nc.addEntries(table, p)",
	},
	{
		Name: "base-is-no-anchor", File: "exclusive.go",
		Old: "c.lowerAnchor(prepared.Base.Version.Position())", New: "",
		Test: "TestEvictedEntryMakesTheOutcomeUnknown",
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
}

var requestTableMutations = []Mutation{
	{
		Name: "eviction-keeps-horizon", File: "table.go",
		Old: "t.RaiseHorizon(oldest.ETag.Position())", New: "",
		Test: "TestEvictionRaisesTheHorizon",
	},
}
