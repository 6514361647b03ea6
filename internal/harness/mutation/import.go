package mutation

// These mutations break the rules of import.
func init() {
	const directory, testPackage = "internal/admin/bulk/", "./internal/admin/bulk"
	addMutations([]Mutation{
		{
			Name: "unversioned-write-keeps-provenance", File: "internal/records/unversioned.go",
			Old: "return []byte(envelope.ErasedProvenance)", New: "return provenance",
			Test: "TestWriteThatNamesNoVersionCountsAsBlind", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "line-ignores-alternatives", File: directory + "merge/unordered.go",
			Old: "conflict.Alternatives = m.rows[name].formatAlternatives(statement)", New: "",
			Test: "TestTakeSourceLineExpiresWithAFurtherUnorderedVersion", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "undo-ignores-later-resolution", File: directory + "merge/undo.go",
			Old: "max(row.RunNumber, row.ChangeRunNumber)", New: "row.RunNumber",
			Test: "TestUndoKeepsTheRepetitionOfAnUndoneResolution", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "resolutions-share-a-run", File: directory + "history.go",
			Old: " && last.ResolutionHash == next.ResolutionHash", New: "",
			Test: "TestSeparateResolutionsAreSeparateRuns", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "undo-keeps-acceptance", File: directory + "merge/conflict.go",
			Old: "step.RunNumber == runNumber", New: "false",
			Test: "TestUndoRevertsAnAcceptance", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "intent-forgets-closed-conflicts", File: directory + "merge/merge.go",
			Old: "m.result.Ledger.Closed = m.listClosedConflicts()", New: "",
			Test: "TestKilledResolutionIsAConflictUntilItsRepetition", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "keep-stored-dismisses-any-problem", File: directory + "import.go",
			Old: " && state.mayDismissProblem(problem, current)", New: "",
			Test: "TestKeepStoredDoesNotDismissAnInterruptedImport", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "resolution-skips-its-list", File: directory + "import.go",
			Old: "isResolved[conflict.Key] = true", New: "",
			Test: "TestRestoredListTakesAResolutionAgain", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "known-source-skips-patient-sample", File: directory + "source.go",
			Old: "len(differentKeys) > 1", New: "false",
			Test: "TestFirstSourceCannotRenumberItsPatients", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "patient-is-replaced-silently", File: directory + "merge/rows.go",
			Old: "m.replacesPatient(entry, change)", New: "false",
			Test: "TestReplacedPatientIsAConflictThatWithholdsTheChart", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "disputed-chart-takes-resources", File: directory + "pipeline.go",
			Old: "conflict.DisputesIdentity()", New: "false",
			Test: "TestOtherPersonsResourcesAreWithheld", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "deletions-skip-base-url", File: directory + "source.go",
			Old: "case declaresPatientIDs:", New: "case declaresPatientIDs || r.plan.Summary.ResourceCount == 0:",
			Test: "TestDeletionsFromAnotherBaseURLAreRefused", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "mixed-references-are-accepted", File: directory + "fhir/reader.go",
			Old: "r.hasRelativeReference = true", New: "",
			Test: "TestReferenceToAnotherServerIsNotFollowed", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "outdated-line-hides-remapping", File: directory + "plan/lists.go",
			Old: ", next.kind == kindRemapped && !hasChange", New: "",
			Test: "TestCorrectedMapReportsAResourceWhoseLineIsOutdated", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "map-confirms-no-row", File: directory + "plan/known.go",
			Old: "patientMap.HasPatient(state.Patient, key)", New: "false",
			Test: "TestWrongPatientClosesOnceTheMapAgrees", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "shared-resource-has-no-patient", File: directory + "plan/plan.go",
			Old: "resource.Patients[index]", New: "resource.Patients[index] * fhir.SourcePatient(2-len(resource.Keys))",
			Test: "TestCorrectedMapReportsAResourceOfSeveralPatients", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "taken-medication-skips-lists", File: directory + "plan/decide.go",
			Old: "p.history.TakenKeys[ownKey]", New: "false",
			Test: "TestResolutionOfAMedicationReachesEveryList", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "stale-medication-is-not-found", File: directory + "plan/decide.go",
			Old: "!row.state.Digest.IsSameVersion(own.Digest)", New: "false",
			Test: "TestListThatDiffersFromItsMedicationIsAConflict", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "undo-keeps-new-medication", File: directory + "merge/undo.go",
			Old: "keepsEntry := m.isIncluded(step.Name)", New: "keepsEntry := step.Name.IsMedication()",
			Test: "TestUndoneMedicationEntersNoLaterList", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "unreferenced-medication-is-not-merged", File: directory + "merge/medication.go",
			Old: "(isReferenced || m.findEntry(newRemoval(name)) != nil)", New: "isReferenced",
			Test: "TestUnreferencedMedicationIsUpdated", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "medication-deletion-is-ignored", File: directory + "plan/decide.go",
			Old: "case group.hasDeletion():", New: "case group.hasDeletion() && !isMedication:",
			Test: "TestDeletedMedicationLeavesItsLists", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "ingredients-are-not-included", File: directory + "merge/medication.go",
			Old: "s.includeReferences(included)", New: "",
			Test: "TestIndirectlyReferencedMedicationsAreIncluded", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "unresolvable-medication-is-not-reported", File: directory + "merge/medication.go",
			Old: "s.missing = append(s.missing, reference.Text)", New: "",
			Test: "TestPrescriptionWithoutADrugStaysAConflict", TestPackage: testPackage, IsBeyondSeeds: true,
		},
	})
}
