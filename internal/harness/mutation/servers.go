package mutation

import (
	"cmp"

	"pickett.example/maskstore/internal/harness/simulation"
)

// These mutations break what a server must remember and report for its promises to hold.
func init() {
	for _, m := range serverMutations {
		m.File = "internal/protocol/" + m.File
		m.TestPackage = cmp.Or(m.TestPackage, replicaPackage)
		m.Ballots = simulation.BallotsFromStart
		sourceMutations = append(sourceMutations, m)
	}
}

var serverMutations = []Mutation{
	{
		Name: "unsynced-version-is-unmarked", File: "replica/view.go",
		Old: "!holding.CountsTowardQuorum()", New: "holding == acceptor.HoldingReplayed",
		Test: "TestWritersSeeUnsyncedVersionsAsMarked",
	},
	{
		Name: "query-ignores-pending-counters", File: "replica/promises.go",
		Old: "max(highestCounter, pending[index].version.Counter)", New: "committed.Counter",
		Test: "TestSharedQueryReportsTheHighestCounterOfAnyBallot",
	},
	{
		Name: "query-ignores-committed-table", File: "replica/promises.go",
		Old: "hasTable = committed.HasTable()", New: "",
		Test: "TestQueryOfAnEditedRecordIsAPrepare",
	},
	{
		Name: "any-commit-frees-the-promise", File: "acceptor/promise.go",
		Old: "!record.CommittedBallot.Less(promise)", New: "!promise.IsZero()",
		Test: "TestInstallCommitsDespiteThePromiseAndKeepsIt",
	},
	{
		Name: "floor-frees-the-promises-of-its-term", File: "acceptor/partition.go",
		Old: "!p.getFloorBallot().Less(promise)", New: "promise.Term <= floor",
		Test: "TestPromisesAreBoundedAndFreed", NeedsSchedule: true,
	},
	{
		Name: "floor-ignores-the-boot-id", File: "replica/terms.go",
		Old: "request.BootID != r.bootID.Load()", New: "false",
		Test: "TestRestartedServerRefusesWritesUntilItHasAFloor", NeedsSchedule: true,
	},
	{
		Name: "store-needs-no-floor", File: "replica/store.go",
		Old: "!p.acceptor.HasFloor()", New: "false",
		Test: "TestRestartedServerRefusesWritesUntilItHasAFloor",
	},
	{
		Name: "restart-forgets-the-term", File: "replica/terms.go",
		Old: "p.acceptor.RaiseTerm(term)", New: "_ = term",
		Test: "TestTermOfEachPartitionSurvivesARestart",
	},
	{
		Name: "empty-disk-keeps-its-term", File: "replica/terms.go",
		Old: "stored.Kept.contains(index)", New: "true",
		Test: "TestEmptyDiskHasALostTermUntilItGetsAFloor", NeedsSchedule: true,
	},
	{
		Name: "returning-member-keeps-its-floor", File: "replica/map_change.go",
		Old: "p.acceptor.LoseTerm()", New: "",
		Test: "TestPromisesSurviveAMapChangeButNotALeaveOfTheGroup", NeedsSchedule: true,
	},
	{
		Name: "corruption-keeps-the-floor", File: "replica/discard.go",
		Old: "p.acceptor.DropFloor()", New: "",
		Test: "TestCorruptTableCostsItsVersionAndTheFloor", NeedsSchedule: true,
	},
	{
		Name: "prior-inspection-hides-later-ones", File: "replica/inspection.go",
		Old: "number > v.priorInspection", New: "v.priorInspection == 0",
		Test: "TestReaderWithAStoppedClockCountsNoLostCopy", TestPackage: simulationPackage, NeedsSchedule: true,
	},
	{
		Name: "prior-inspection-of-any-opening", File: "replica/inspection.go",
		Old: "request.PriorInspection.OpeningID != r.opening.OpeningID", New: "false",
		Test: "TestInspectionBeforeTheFirstStoreDisqualifiesNoHolder", NeedsSchedule: true,
	},
	{
		Name: "any-commit-hides-inspections", File: "replica/inspection.go",
		Old: "acceptor.IsCoveredByCommit(version, &committed.version)", New: "!committed.version.Less(*version)",
		Test: "TestCommitInAnotherBallotHidesNoInspection", NeedsSchedule: true,
	},
}
