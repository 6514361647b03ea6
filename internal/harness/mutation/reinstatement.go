package mutation

// These remove the conditions under which a replaced directory is a source again. Random runs have too few old disks to need any.
func init() {
	for index := range reinstatementMutations {
		reinstatementMutations[index].TestPackage = simulationPackage
		reinstatementMutations[index].NeedsSchedule = true
	}
	addBallotMutations("internal", reinstatementMutations)
}

var reinstatementMutations = []Mutation{
	{
		Name: "reinstatement-ignores-terms", File: "repair/terms/reinstatement.go", Test: "TestVolumesOfAGroupThatWasRefilledInHalvesAreOld",
		Old: "m.report.IsReinstatable() && m.partition.hasUnchangedTerms()", New: "m.report.IsReinstatable()",
	},
	{
		Name: "reinstatement-uses-earlier-reports", File: "repair/terms/reinstatement.go", Test: "TestReinstatementUsesOnlyReportsFromAfterTheReturn",
		Old: "m.reportedBy <= restartedBy", New: "m.reportedBy <= min(restartedBy, 0)",
	},
	{
		Name: "raised-term-is-unchanged", File: "protocol/replica/reinstatement.go", Test: "TestVolumeWhoseTermWasRaisedAfterItsReturnIsOld",
		Old: "hasLostNothing && report.Term == p.openingTerm", New: "hasLostNothing",
	},
	{
		Name: "snapshot-with-older-terms-is-intact", File: "repair/agent/positions.go", Test: "TestVolumesOfAGroupThatWasRefilledInHalvesAreOld",
		Old: " && !reported.AtOpening.IsBehind(previous)", New: "",
	},
	{
		Name: "reopened-directory-is-intact", File: "repair/agent/positions.go", Test: "TestVolumeWhoseTermWasRaisedAfterItsReturnIsOld",
		Old: "reported.BeforeRepair == reported.AtOpening", New: "true",
	},
	{
		Name: "any-replaced-directory-is-intact", File: "repair/agent/positions.go", Test: "TestCopiesOfReinstatedVolumesAreOld",
		Old: "reported.AtOpening.DirectoryID == previous.DirectoryID && ", New: "",
	},
	{
		Name: "listed-directory-may-be-later", File: "repair/agent/positions.go", Test: "TestReleasedFileShowsOldVolumes",
		Old: "saved.IsUnnumbered() && !wasReplaced", New: "saved.IsUnnumbered()",
	},
	{
		Name: "reopened-directory-may-be-later", File: "repair/agent/positions.go", Test: "TestUnseenVolumesWithRaisedTermsAreOld",
		Old: " || !isFirstOpening(reported) {", New: " {",
	},
	{
		Name: "reinstatement-ignores-commands", File: "repair/terms/partition.go", Test: "TestVolumesAreOldAfterARecoveryHasSetFloors",
		Old: "p.minTerm = r.minTerm", New: "p.minTerm = 0",
	},
	{
		Name: "floor-needs-no-witness", File: "repair/terms/partition.go", Test: "TestFloorWaitsForMembersThatHaveKeptTheirTerms",
		Old: "min(m.partition.completeTerm, m.partition.witnessedTerm)", New: "m.partition.completeTerm",
	},
}
