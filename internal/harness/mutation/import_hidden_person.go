package mutation

// These mutations break the comparisons of a person whom the export does not name.
func init() {
	const directory, testPackage = "internal/admin/bulk/", "./internal/admin/bulk"
	addMutations([]Mutation{
		{
			Name: "nameless-state-ends-a-dispute", File: directory + "merge/rows.go",
			Old: "= m.hidesOtherPerson(row, change)", New: "= false",
			Test: "TestStateWithoutANameEndsNoDispute", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "skipped-list-ignores-a-hidden-person", File: directory + "merge/identity.go",
			Old: "if row.HidesOtherPerson || ", New: "if ",
			Test: "TestStateWithoutANameEndsNoDispute", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "resolution-releases-a-hidden-person", File: directory + "merge/rows.go",
			Old: " || statement.HidesOtherPerson != row.HidesOtherPerson", New: "",
			Test: "TestResolutionOfAStateWithoutANameReleasesNothingOfTheOtherPerson", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "wrong-map-ignores-a-former-patient", File: directory + "plan/known.go",
			Old: "return p.addFormerPerson(key, name, row.Person)", New: "return nil",
			Test: "TestWrongMapIsComparedWithAFormerPatient", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "nameless-patient-disables-the-comparison", File: directory + "merge/identity.go",
			Old: "(!hasKnownPerson ||", New: "(true || !hasKnownPerson ||",
			Test: "TestWrongMapIsComparedWithAFormerPatient", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "former-duplicate-disputes-its-chart", File: directory + "plan/known.go",
			Old: " || patientMap.IsDuplicate(sourceID)", New: "",
			Test: "TestFormerPatientDisputesNoChartOfACorrectMap", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "take-source-changes-a-disputed-chart", File: directory + "merge/conflict.go",
			Old: "conflict.Reason != ReasonWrongPatient && m.Identity", New: "false && m.Identity",
			Test: "TestTakeSourceChangesNoDisputedChartWhateverTheReason", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "unordered-move-forgets-its-target", File: directory + "merge/rows.go",
			Old: "if change.State.Presence == Moved && m.HasDisputedTarget", New: "if change.IsRemapped && m.HasDisputedTarget",
			Test: "TestTakeSourceMakesNoDisputedMoveFromAChartWithoutAPatient", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "take-source-removes-the-patient-of-a-disputed-move", File: directory + "import.go",
			Old: "r.deferredKeys[conflict.Key] = true", New: "r.deferredKeys[conflict.Key] = false",
			Test: "TestTakeSourceKeepsThePatientOfADisputedMove", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "take-source-removes-swapped-patients", File: directory + "batch.go",
			Old: "isDisputed || r.deferredKeys[targetKey]", New: "isDisputed",
			Test: "TestTakeSourceKeepsThePatientOfADisputedMove", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "nameless-patient-enters-a-disputed-chart", File: directory + "merge/rows.go",
			Old: "entry == nil && m.isWithheldPatient(change)", New: "false",
			Test: "TestNamelessPatientIsWithheldFromAnotherPersonsChart", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "take-source-adds-a-nameless-patient", File: directory + "merge/conflict.go",
			Old: "resolution == TakeSource && m.receivesOtherPerson()", New: "false",
			Test: "TestNamelessPatientIsWithheldFromAnotherPersonsChart", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "unmerged-patient-ends-the-comparison", File: directory + "plan/known.go",
			Old: "if row.Person != (fhir.Person{}) && row.State.Presence", New: "if cmp.Or(row.Person, fhir.ParsePerson(row.Text)) != (fhir.Person{}) && row.State.Presence",
			Test: "TestUnmergedPatientAdmitsNoWrongMap", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "removal-from-a-skipped-list-ends-the-dispute", File: directory + "merge/identity.go",
			Old: " || row.IsRemovedAtSource() && !row.GetBase().IsZero()", New: "",
			Test: "TestRemovalFromASkippedListEndsNoDispute", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "removal-of-a-disputed-patient-admits-its-export", File: directory + "merge/other_person.go",
			Old: "len(others) > 0 && !m.IsUndo", New: "false && !m.IsUndo",
			Test: "TestExportThatRemovesADisputedPatientIsWithheld", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "removal-of-a-disputed-patient-keeps-its-resources", File: directory + "merge/identity.go",
			Old: "if m.AllowsRemovals &&", New: "if false &&",
			Test: "TestExportRemovesADisputedPatientWithItsResources", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "unordered-move-hides-a-corrected-map", File: directory + "merge/identity.go",
			Old: "return open.State.Presence == Moved", New: "return open.IsRemapped",
			Test: "TestTakeSourceAddsNothingThatACorrectedMapContradicts", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "keep-stored-hides-a-corrected-map", File: directory + "merge/conflict.go",
			Old: "&& m.isWithheldAndRemapped(change.Name)", New: "&& false",
			Test: "TestTakeSourceAddsNothingThatACorrectedMapContradicts", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "take-source-erases-a-disputed-value", File: directory + "merge/merge.go",
			Old: "if m.isReplaced && !m.hasEntry() {", New: "if false {",
			Test: "TestTakeSourceErasesNoValueOfADisputedChart", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "empty-list-replaces-a-value", File: directory + "merge/merge.go",
			Old: "m.isReplaced && !m.hasEntry()", New: "m.isReplaced && !m.hasEntry() && m.Identity == IdentityDisputed",
			Test: "TestTakeSourceReplacesNoValueWithAnEmptyList", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "restored-value-keeps-empty-bases", File: directory + "merge/merge.go",
			Old: "m.invalidateBases(replacement.RunNumber)", New: "_ = replacement",
			Test: "TestUndoOfAReplacementHidesNoMovedEntry", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "restored-value-invalidates-a-first-write", File: directory + "merge/undo.go",
			Old: "step.RunNumber == runNumber && step.IsFirstWrite", New: "false",
			Test: "TestUndoOfAReplacementHidesNoMovedEntry", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "restored-value-hides-an-unknown-base", File: directory + "merge/undo.go",
			Old: "slices.Contains(slices.Collect(maps.Values(m.bases)), unknownBase)", New: "false",
			Test: "TestUndoOfAReplacementReopensTheConflictOfAMovedEntry", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "unknown-person-matches-a-bare-patient", File: directory + "merge/identity.go",
			Old: "len(m.listClientPatients()) > 0", New: "false",
			Test: "TestUnmergedPatientIsNotMovedToTheChartOfABarePatient", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "withheld-move-keeps-its-first-target", File: directory + "merge/rows.go",
			Old: "\tm.recordTargetCharts()", New: "",
			Test: "TestWithheldMoveFollowsASecondWrongMap", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "take-source-follows-a-former-map", File: directory + "merge/conflict.go",
			Old: "m.followsFormerMap(change)", New: "false",
			Test: "TestTakeSourceMakesNoMoveOfACorrectedMap", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "former-row-hides-a-client-patient", File: directory + "merge/identity.go",
			Old: "(current, person.IsSame)", New: "(append(own, current...), person.IsSame)",
			Test: "TestFormerRowDisablesNoComparisonWithAClientPatient", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "recorded-persons-have-the-previous-format", File: directory + "ledger.go",
			Old: "len(ledger.ClientPatients)+len(ledger.IncomingPersons) > 0", New: "false",
			Test: "TestShardWithTheRecordedPersonsOfADisputeHasTheDisputeFormat", TestPackage: testPackage, IsBeyondSeeds: true,
		},
	})
}
