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
		Name: "store-needs-no-floor", File: "replica/store.go",
		Old: "!p.acceptor.HasFloor()", New: "false",
		Test: "TestRestartedServerRefusesWritesUntilItHasAFloor",
	},
	{
		Name: "restart-forgets-the-term", File: "replica/terms.go",
		Old: "p.acceptor.RaiseTerm(term)", New: "_ = term",
		Test: "TestTermOfEachPartitionSurvivesARestart",
	},
}
