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
			Test: "TestSwappedMapChangesNoChartWithoutAConfirmation", TestPackage: testPackage, IsBeyondSeeds: true,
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
			Test: "TestUnparsablePatientListEndsNoDispute", TestPackage: testPackage, IsBeyondSeeds: true,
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
			Old: "return open.IsRemapped", New: "return false",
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
			Test: "TestChartTakesNoAllergyOfAnUnconfirmedPerson", TestPackage: testPackage, IsBeyondSeeds: true,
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
			Test: "TestUndoneConfirmationOfADeletedPatientIsADispute", TestPackage: testPackage, IsBeyondSeeds: true,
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
			Name: "nameless-patient-matches", File: directory + "merge/identity.go",
			Old: "fhir.ParsePerson(entry.GetResource()).IsSame(", New: "!fhir.ParsePerson(entry.GetResource()).IsOther(",
			Test: "TestKeepStoredOfANamelessPatientConfirmsNothing", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "blank-patient-ends-other-person", File: directory + "merge/identity.go",
			Old: "(entry.GetResource()), person)", New: "(entry.GetResource()))",
			Test: "TestBlankPatientEndsNoDisputeBetweenSources", TestPackage: testPackage, IsBeyondSeeds: true,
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
			Name: "other-sources-person-is-ignored", File: directory + "merge/identity.go",
			Old: "m.findPerson(other)", New: "fhir.ParsePerson(other.GetResource())",
			Test: "TestBlankPatientOfAnotherSourceEndsNoDispute", TestPackage: testPackage, IsBeyondSeeds: true,
		},
	})
}
