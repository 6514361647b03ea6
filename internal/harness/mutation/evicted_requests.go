package mutation

const smallTablesTest = "TestSeedsWithSmallRequestTablesKeepThePromises"

// These mutations let a record forget a request within its retention. Only seeds with small tables reach them.
func init() {
	addBallotMutations("internal/protocol/requesttable", []Mutation{{
		Name: "eviction-forgets-a-recent-request", File: "table.go",
		Old: "t.Evicted.AddEntry(&oldest)", New: "",
		Test: smallTablesTest, TestPackage: simulationPackage, NeedsSchedule: true,
	}})
	addBallotMutations("internal/protocol/proposer", []Mutation{
		{
			Name: "wall-clocks-expire-requests", File: "exclusive.go",
			Old: "table.AlignTimes(c.clocks)", New: "false",
			Test: smallTablesTest, TestPackage: simulationPackage, NeedsSchedule: true,
		},
		{
			Name: "finished-requests-stay", File: "exclusive.go",
			Old: "table.RemoveFinished(c.request.FinishedRequests)", New: "",
			Test: "TestNoUpdateStarvesBesidePacketLossAndLiars", TestPackage: simulationPackage, NeedsSchedule: true, BreaksProgress: true,
		},
		{
			Name: "announced-request-counts-as-finished", File: "call.go",
			Old: " && c.announcement == nil", New: "",
			Test: "TestOnlyEntriesThatNoCallSeeksAreRemovedEarly", NeedsSchedule: true,
		},
		{
			Name: "batch-applies-an-evicted-request", File: "announcement.go",
			Old: "_, mayBeEvicted = table.Evicted.FindOutcome(id, now)", New: "mayBeEvicted = false",
			Test: "TestBatchRetainsRequestsThatHaveCopies", NeedsSchedule: true,
		},
		{
			Name: "batch-anchors-every-request", File: "exclusive.go",
			Old: "!member.HasCopies", New: "true",
			Test: "TestBatchRetainsRequestsThatHaveCopies", NeedsSchedule: true,
		},
	})
	addBallotMutations("internal/admin/recovery", []Mutation{{
		Name: "settle-forgets-evicted-requests", File: "settle_table.go",
		Old: "decoded.Evicted.ListEntries()", New: "decoded.Evicted.ListEntries()[:0]",
		Test: "TestEvictedRequestKeepsItsOutcome", TestPackage: simulationPackage, NeedsSchedule: true,
	}})
}
