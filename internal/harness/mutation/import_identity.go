package mutation

// These mutations break import's rules about a patient's identity.
func init() {
	const directory, testPackage = "internal/admin/bulk/", "./internal/admin/bulk"
	addMutations([]Mutation{
		{
			Name: "unordered-patient-is-no-dispute", File: directory + "merge/unordered.go",
			Old: "m.result.Ledger.IsDisputed = true", New: "",
			Test: "TestUnorderedPatientOfAnotherPersonWithholdsTheChart", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "unordered-new-patient-is-no-dispute", File: directory + "merge/unordered.go",
			Old: "m.contradictsChart(", New: "m.isOtherPerson(",
			Test: "TestUnorderedPatientIsComparedWithAFormerOne", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "leaving-patient-is-not-compared", File: directory + "merge/identity.go",
			Old: "if m.bases[name].IsZero() && m.isOtherPerson(entry", New: "if false && m.isOtherPerson(entry",
			Test: "TestSwappedMapChangesNoChartWithoutAConfirmation", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "disputed-chart-loses-entries", File: directory + "merge/rows.go",
			Old: "m.isWithheld(change.Name)", New: "!target.IsZero() && m.isWithheld(change.Name)",
			Test: "TestOtherPersonsExportRemovesNothingFromTheChart", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "disputed-chart-takes-medications", File: directory + "merge/identity.go",
			Old: "return m.Identity == IdentityDisputed", New: "return !name.IsMedication() && m.Identity == IdentityDisputed",
			Test: "TestOtherPersonsExportChangesNoDrugOfTheChart", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "former-patient-is-not-compared", File: directory + "merge/identity.go",
			Old: "return hadOther && !hadSame", New: "return false",
			Test: "TestReusedPatientIDIsAConflict", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "confirmation-outlasts-its-run", File: directory + "merge/identity.go",
			Old: " && ledger.ConfirmingRun == m.RunNumber", New: "",
			Test: "TestLineOfAClosedDisputeReleasesNothing", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "undo-forgets-withholding", File: directory + "merge/undo.go",
			Old: "row.IsWithheld, row.HasEndedDispute = previous.IsWithheld, previous.HasEndedDispute", New: "",
			Test: "TestUndoneResolutionWithholdsItsResourceAgain", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "skipped-list-ends-a-dispute", File: directory + "merge/identity.go",
			Old: "isCarriedOver := m.Ledger.IsDisputed", New: "isCarriedOver := false",
			Test: "TestUnparsablePatientListEndsNoDisputeWhoseTextWasDropped", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "skipped-list-begins-no-dispute", File: directory + "merge/identity.go",
			Old: " || m.hasContradictingRow()", New: "",
			Test: "TestUnparsablePatientListEndsNoDispute", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "confirmation-releases-an-earlier-dispute", File: directory + "merge/identity.go",
			Old: "row.HasEndedDispute || ", New: "",
			Test: "TestConfirmationReleasesNothingOfAnEarlierDispute", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "confirmation-releases-a-remapped-resource", File: directory + "merge/identity.go",
			Old: "return open.State.Presence == Moved", New: "return false",
			Test: "TestConfirmationReleasesNothingThatTheMapContradicts", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "blank-patient-erases-the-person", File: directory + "merge/identity.go",
			Old: "(change.Text), row.Person)", New: "(change.Text))",
			Test: "TestChartTakesNoAllergyOfAnUnconfirmedPerson", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "dropped-text-ends-a-dispute", File: directory + "merge/unordered.go",
			Old: "hasLostText := m.Ledger.IsDisputed", New: "hasLostText := false",
			Test: "TestChartTakesNoAllergyOfAnUnconfirmedPerson", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "edit-keeps-an-undone-confirmation", File: directory + "merge/undo.go",
			Old: "m.bases[step.Name] = unknownBase", New: "",
			Test: "TestEditOfATakenVersionIsAConflictAfterEachUndo", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "misfiled-patient-is-no-dispute", File: directory + "merge/unordered.go",
			Old: "isMisfiled := statement.IsRemapped", New: "isMisfiled := false",
			Test: "TestMapThatReassignsAChartWithholdsItDespiteKeepStored", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "confirmation-overrides-keep-stored", File: directory + "merge/rows.go",
			Old: "isKeptWithheld := m.Identity == IdentityConfirmed", New: "isKeptWithheld := false",
			Test: "TestConfirmationRespectsKeepStored", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "confirmation-releases-the-previous-person", File: directory + "merge/identity.go",
			Old: " || row.RunNumber < m.DisputeRun", New: "",
			Test: "TestConfirmationReleasesNothingOfThePreviousDisputedPerson", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "dispute-withholds-an-undo", File: directory + "merge/identity.go",
			Old: "if m.IsUndo &&", New: "if false &&",
			Test: "TestUndoRevertsAMedicationOfADisputedChart", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "undo-keeps-a-released-medication", File: directory + "merge/undo.go",
			Old: " && !previous.IsWithheld", New: "",
			Test: "TestUndoneConfirmationWithholdsItsMedicationAgain", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "dispute-keeps-the-second-format", File: directory + "state.go",
			Old: "format = disputeStateFormat", New: "",
			Test: "TestOnlyADisputeGivesAShardTheThirdFormat", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "row-forgets-withholding", File: directory + "merge/identity.go",
			Old: "m.rows[name].IsWithheld || ", New: "",
			Test: "TestRepairedListTakesNoResourceOfAnEndedDispute", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "undo-releases-any-medication", File: directory + "merge/identity.go",
			Old: " && m.restoresBase(name)", New: "",
			Test: "TestUndoStoresNoMedicationOfADisputedPerson", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "deletion-keeps-an-undone-confirmation", File: directory + "merge/undo.go",
			Old: "row.State.Digest == step.NextBase", New: "entry != nil && row.State.Digest == step.NextBase",
			Test: "TestDeletionOfATakenVersionIsAConflictAfterTheUndo", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "unordered-person-is-not-superseded", File: directory + "merge/identity.go",
			Old: " || slices.ContainsFunc(row.Unordered, mayBeOther)", New: "",
			Test: "TestConfirmationReleasesNothingOfAnUndatedPerson", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "remapped-patient-enters-any-chart", File: directory + "merge/identity.go",
			Old: " || m.receivesOtherPerson()", New: "",
			Test: "TestWrongMapWithoutPatientsFillsNoChartOfAnotherSource", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "rejected-map-is-forgotten", File: directory + "merge/unordered.go",
			Old: " && !IsPatientKey(m.Key)", New: "",
			Test: "TestRejectedMapWithholdsTheNextImport", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "rejection-accepts-its-own-map", File: directory + "merge/conflict.go",
			Old: "m.isReassignedPatient(change.Name)", New: "false",
			Test: "TestMapThatReassignsAChartWithholdsItDespiteKeepStored", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "keep-stored-confirms-an-identity", File: directory + "merge/conflict.go",
			Old: "if isDispute(conflict) ||", New: "if false ||",
			Test: "TestKeepStoredOfANamelessPatientConfirmsNothing", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "blank-patient-ends-other-person", File: directory + "merge/other_person.go",
			Old:  "cmp.Or(fhir.ParsePerson(entry.GetResource()), person), getDigest(entry)",
			New:  "fhir.ParsePerson(entry.GetResource()), getDigest(entry)",
			Test: "TestBlankedPatientIsComparedWithALaterOne", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "edited-medication-keeps-a-confirmation", File: directory + "merge/undo.go",
			Old: " || row.IsWithheld)", New: ")",
			Test: "TestEditedMedicationOfAnUndoneConfirmationIsAConflict", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "dropped-person-is-not-superseded", File: directory + "merge/identity.go",
			Old: "return m.Ledger.IsDisputed &&", New: "return false &&",
			Test: "TestConfirmationReleasesNothingOfAPersonWhoseTextWasDropped", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "vacated-chart-is-disputed", File: directory + "merge/unordered.go",
			Old: " && !m.IsVacated", New: "",
			Test: "TestCorrectedMapRemovesAMisfiledAllergy", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "undo-passes-a-confirmation", File: directory + "undo.go",
			Old: "row.RunNumber == number", New: "false",
			Test: "TestUndoneExportLeavesNoConfirmedPerson", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "other-sources-person-is-ignored", File: directory + "merge/other_person.go",
			Old: "patient.Person = m.getRecordedPatients()[patient.SourceURL].Person", New: "",
			Test: "TestPatientThatAClientRemovedEarlierIsStillCompared", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "deleted-patient-is-not-compared", File: directory + "merge/other_person.go",
			Old: "if m.showsAllPatients() {", New: "if len(listed) >= 0 {",
			Test: "TestPatientThatAClientRemovedEarlierIsStillCompared", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "client-ends-other-person", File: directory + "merge/other_person.go",
			Old: "(person), row.OtherPatients,", New: "(person), nil,",
			Test: "TestNoWriteOfAClientEndsOtherPerson", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "withdrawn-patient-stays-disputed", File: directory + "merge/other_person.go",
			Old: "isRemoved := hasRow", New: "isRemoved := false",
			Test: "TestOtherPersonEndsWhenTheOtherSourceWithdrawsItsPatient", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "undo-keeps-a-confirmed-patient", File: directory + "merge/undo.go",
			Old: "m.revertConfirmations()", New: "",
			Test: "TestNoWriteOfAClientEndsOtherPerson", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "undo-forgets-other-patients", File: directory + "merge/undo.go",
			Old: "row.OtherPatients = previous.OtherPatients", New: "",
			Test: "TestUndoneCorrectionReopensOtherPerson", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "restore-ends-other-person", File: directory + "merge/other_person.go",
			Old: "|| !m.rows[name].State.Digest.IsZero() &&", New: "|| false &&",
			Test: "TestDisputeOutlastsARestore", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "unordered-first-patient-is-no-dispute", File: directory + "merge/unordered.go",
			Old: "len(m.listUnconfirmedPatients(change.Name, change.Text)) > 0", New: "false",
			Test: "TestUnorderedFirstPatientOfAnotherPersonWithholdsTheChart", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "lost-person-matches-anyone", File: directory + "merge/identity.go",
			Old: "if m.hasLostPerson(entry, name, patient)", New: "if false",
			Test: "TestKeepStoredConfirmsNoIdentity", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "disputed-move-empties-a-chart", File: directory + "batch.go",
			Old: "identity.identity = merge.IdentityDisputed", New: "",
			Test: "TestMapIntoADisputedChartRemovesNothing", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "waiting-import-blocks-the-undo", File: directory + "import.go",
			Old: "run.AwaitsUndo = needsRepetition", New: "run.AwaitsUndo = false",
			Test: "TestKilledUndoCanFinishAfterAnImportThatWaitsForIt", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "restored-intent-hides-an-entry", File: directory + "merge/bases.go",
			Old: "== 0 || m.isAheadOfLedger()", New: "== 0",
			Test: "TestEntryThatARestoredLedgerOnlyAnnouncesIsAConflictAfterItsRemoval", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "keep-stored-ends-an-unordered-dispute", File: directory + "merge/conflict.go",
			Old: "m.mayBeOtherPerson(change)", New: "false",
			Test: "TestKeepStoredEndsNoDisputeOfAnUnorderedPatient", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "restore-repeats-a-confirmation", File: directory + "merge/rows.go",
			Old: "if m.contradictsRecordedPerson(name, change.Text)", New: "if false",
			Test: "TestDisputeOutlastsARestore", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "client-repeats-a-confirmation", File: directory + "merge/rows.go",
			Old: "case entry != nil && m.contradictsRecordedPerson", New: "case false && m.contradictsRecordedPerson",
			Test: "TestStaleWriteOfAClientRepeatsNoUndoneConfirmation", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "skipped-list-ignores-other-patients", File: directory + "merge/identity.go",
			Old: "return other.ConfirmingRun == 0", New: "return false",
			Test: "TestUndoneConfirmationDisputesAnUnparsablePatientList", TestPackage: testPackage, IsBeyondSeeds: true,
		},
	})
}
