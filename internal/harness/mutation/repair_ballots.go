package mutation

import "cmp"

// These mutations break the rules of agents, settle and recover under ballots.
func init() {
	for index := range repairBallotMutations {
		m := &repairBallotMutations[index]
		m.TestPackage = cmp.Or(m.TestPackage, simulationPackage)
		m.NeedsSchedule = true
	}
	addBallotMutations("internal", repairBallotMutations)
}

var repairBallotMutations = []Mutation{
	{
		Name: "interrupted-advance-remains", File: "repair/terms/partition.go", Test: "TestAgentCompletesAnInterruptedAdvance",
		Old: "if current.isInterrupted {", New: "if false {",
	},
	{
		Name: "advances-are-unlimited", File: "repair/terms/partition.go",
		Test: "TestMemberThatAlwaysClaimsTheNextTermCausesOneAdvanceASecond", TestPackage: "./internal/repair/terms",
		Old: "isDeferred = now < p.nextAdvanceAt", New: "isDeferred = false",
	},
	{
		Name: "floor-uses-earlier-reports", File: "repair/terms/partition.go", Test: "TestFloorUsesOnlyReportsFromAfterTheRestart",
		Old: "p.appendReports(buffer[:0], m.needsFloorAfter)", New: "p.appendReports(buffer[:0], 0)",
	},
	{
		Name: "new-member-needs-no-fence", File: "repair/terms/keeper.go", Test: "TestNewMemberGetsItsFloorOnlyAfterTheFence",
		Old: "remote.FindJoiningMember(clusterMap, index)", New: "remote.NoMember",
	},
	{
		Name: "promises-are-never-freed", File: "repair/terms/requests.go", Test: "TestHigherFloorFreesThePromisesOfFailedWrites",
		Old: "wire.MaxPromiseCount / 2", New: "wire.MaxPromiseCount * 2",
	},
	{
		Name: "change-needs-no-floors", File: "admin/membership/guards.go", Test: "TestChangeReplacesNoMemberOfAGroupWithoutFloors",
		Old: "if lacksFloors[partition] && ", New: "if false && lacksFloors[partition] && ",
	},
	{
		Name: "recover-keeps-terms", File: "admin/recovery/survey_floors.go", Test: "TestRecoverReplacesLostTermsWithoutASuspension",
		Old: "next.Recovery.TermEpoch = next.Epoch", New: "",
	},
	{
		Name: "catch-up-adopts-nothing", File: "repair/agent/catchup_pass.go", Test: "TestCatchUpKeepsAnAcknowledgedEditThatSeveralOldDisksExclude",
		Old: "if rule.RecoveringSources && slices.", New: "if false && slices.",
	},
	{
		Name: "recover-installs-unstable-version", File: "admin/recovery/recover_copies.go", Test: "TestRecoverAdoptsAnExcludedVersionInANewBallot",
		Old: "!p.isKnownStable(c, selected.Version) || ", New: "",
	},
	{
		Name: "adoption-ignores-higher-versions", File: "repair/scan/adoption.go", Test: "TestRecoverAdoptsNoVersionThatAnEditHasReplacedSinceItsListing",
		Old: "case !a.Rule(pages, version):", New: "case false:",
	},
	{
		Name: "settle-forgets-requests", File: "admin/recovery/settle_choice.go", Test: "TestRequestRepeatedAfterSettleTakesEffectAtMostOnce",
		Old: "buildSettledTable(candidates,", New: "buildSettledTable(nil,",
	},
	{
		Name: "settle-lowers-the-etag", File: "admin/recovery/survey_ballots.go", Test: "TestConcurrentSettlementsKeepTheOrderOfETags",
		Old: "(isHigher) < g.Vouch", New: "(isHigher) <= g.GroupSize",
	},
	{
		Name: "catch-up-reserves-nothing", File: "protocol/register/empty_ballot.go", Test: "TestWritersWithoutAQuorumDoNotStarveACatchUp",
		Old: "if r.needsInactiveMembers() {", New: "if false {",
	},
	{
		Name: "minority-reserves-a-record", File: "protocol/register/empty_ballot.go", Test: "TestAgentWithoutAWriteQuorumReservesNoRecord",
		Old: " && r.reported.Len() >= quorumSize", New: "",
	},
	{
		Name: "agent-reverts-an-etag", File: "protocol/replica/store.go",
		Test: "TestOnlyAnAdministratorCanReplaceAValueWithAnEarlierOne", TestPackage: "./internal/protocol/replica",
		Old: "role == pki.RoleAdmin || isCatchUp", New: "canRepair(role) || isCatchUp",
	},
	{
		Name: "floor-masks-no-old-disk", File: "repair/terms/decision.go", Test: "TestFindFloor", TestPackage: "./internal/repair/terms",
		Old: "countByState[wire.TermFloored], countByState[wire.TermKept]", New: "countByState[wire.TermFloored]+countByState[wire.TermKept], 0",
	},
	{
		Name: "audit-ignores-deleted-registers", File: "coordinator/engine/evidence.go", Test: "TestDeletionOfARegisterProvesNoFalseCommit",
		Old: "e.options.Store.Map().RegisterDeletionEpoch", New: "0",
	},
	{
		Name: "restore-forgets-requests", File: "records/bulk.go",
		Test: "TestRequestInARestoredValueHasAnUnknownOutcomeAfterLaterWrites", TestPackage: "./internal/repair/daemon",
		Old: "= restored.Requests", New: "= nil",
	},
	{
		Name: "restore-outranks-returned-disks", File: "admin/recovery/survey_sources.go", Test: "TestReturnedDisksDisputeAHigherRestoredVersion",
		Old: "cluster.GetTermEpoch(version.RecordBallot.Term) > g.earlier.ResumedEpoch", New: "cluster.GetTermEpoch(0) > 0",
	},
}
