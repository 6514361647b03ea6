package mutation

// These mutations break the rules by which import's ledgers keep a dispute or a withheld move open.
func init() {
	const directory, testPackage = "internal/admin/bulk/", "./internal/admin/bulk"
	addMutations([]Mutation{
		{
			Name: "upgrade-forgets-a-dispute", File: directory + "merge/merge.go",
			Old: "m.recoverDisputes()", New: "",
			Test: "TestDeletionEndsNoDisputeOfThePreviousRelease", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "confirmed-successor-is-not-added", File: directory + "merge/conflict.go",
			Old: "resolution = TakeSource //", New: "//",
			Test: "TestConfirmedPatientWithANewSourceIDEntersTheChart", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "unresolved-patient-blocks-every-confirmation", File: directory + "merge/conflict.go",
			Old: "ConfirmIdentity && change.Digest.IsZero()", New: "ConfirmIdentity",
			Test: "TestNewerVersionOfAReplacedPatientCanBeConfirmedWithItsExport", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "predecessor-is-confirmed-alone", File: directory + "merge/conflict.go",
			Old: "m.hasUnresolvedSuccessor()", New: "false",
			Test: "TestConfirmedPatientWithANewSourceIDEntersTheChart", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "rejected-move-hides-a-deletion", File: directory + "merge/rows.go",
			Old: "if row.HasRejectedMove &&", New: "if false &&",
			Test: "TestDeletionAfterARejectedMoveIsAConflict", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "withheld-move-forgets-its-target", File: directory + "merge/rows.go",
			Old: "statement.TargetCharts = m.TargetCharts", New: "",
			Test: "TestDisputedMoveKeepsTheFormerChart", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "export-supplies-no-target-chart", File: directory + "plan/decide.go",
			Old: "listed.keys = ownKeys", New: "",
			Test: "TestDisputedMoveKeepsTheFormerChart", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "shared-ids-have-no-target-chart", File: directory + "plan/known.go",
			Old: "cmp.Or(id, patientMap.GetChartID(path.Base(string(name))))", New: "cmp.Or(id)",
			Test: "TestExportWithoutPatientsIsComparedWithTheLedgers", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "incoming-person-ignores-ledgers", File: directory + "merge/identity.go",
			Old: "m.lacksIncomingPerson(recorded)", New: "false",
			Test: "TestExportWithoutPatientsIsComparedWithTheLedgers", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "skipped-list-ignores-other-ledgers", File: directory + "merge/identity.go",
			Old: " || len(m.listUnconfirmedPatients(name, statement.Text)) > 0", New: "",
			Test: "TestBarePatientAdmitsNoOtherPerson", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "replaced-list-ignores-other-ledgers", File: directory + "merge/other_person.go",
			Old: " && !m.isReplaced", New: "",
			Test: "TestBarePatientAdmitsNoOtherPerson", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "undo-skips-a-restated-patient", File: directory + "undo.go",
			Old: "err == nil && step.RunNumber == number", New: "false",
			Test: "TestUndoOfARestatedConfirmationIsRefused", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "unordered-patient-records-no-other", File: directory + "merge/other_person.go",
			Old: "!slices.ContainsFunc(others, other.isSamePatient)", New: "false",
			Test: "TestUnorderedOrOmittedPatientStaysDisputed", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "omitted-patient-ends-a-dispute", File: directory + "plan/known.go",
			Old: "row.IsRemovedAtSource()", New: "false",
			Test: "TestUnorderedOrOmittedPatientStaysDisputed", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "outdated-replay-keeps-a-found-entry", File: directory + "merge/bases.go",
			Old: "m.OutdatedNames[name]", New: "false",
			Test: "TestOutdatedReplayReportsAMovedEntry", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "confirmed-shard-has-the-previous-format", File: directory + "ledger.go",
			Old: " || ledger.ConfirmingRun != 0", New: "",
			Test: "TestShardWithAConfirmationKeepsTheDisputeFormat", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "undo-keeps-a-confirming-run", File: directory + "merge/other_person.go",
			Old: "m.isUndone(patient.ConfirmingRun)", New: "m.isUndone(patient.ConfirmingRun) && false",
			Test: "TestUndoRevertsAConfirmationInASkippedList", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "client-patient-is-not-recorded", File: directory + "merge/identity.go",
			Old: "m.recordClientPatients()", New: "",
			Test: "TestClientsWriteEndsNoDisputeOfAMap", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "ledger-without-rows-is-not-stored", File: directory + "batch.go",
			Old: "hasContent &&", New: "hasContent && len(list.result.Ledger.Rows) > 0 &&",
			Test: "TestClientsWriteEndsNoDisputeOfAMap", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "skipped-list-ignores-incoming-persons", File: directory + "merge/skip.go",
			Old: "m.decideIdentity()", New: "",
			Test: "TestClientsWriteEndsNoDisputeOfAMap", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "other-sources-client-patient-is-ignored", File: directory + "merge/client_patient.go",
			Old: "!m.showsAllPatients()", New: "false",
			Test: "TestClientsWriteEndsNoDisputeOfAMap", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "bare-patient-is-not-compared", File: directory + "merge/other_person.go",
			Old: "earlier = slices.Concat(earlier, m.listClientPatients())", New: "",
			Test: "TestBareClientPatientAdmitsNoOtherPerson", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "recorded-client-patient-is-no-conflict", File: directory + "merge/other_person.go",
			Old: "(others, m.listClientPatients(),", New: "(others, nil,",
			Test: "TestDisputeWithADeletedClientPatientCanBeConfirmed", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "resolution-forgets-incoming-persons", File: directory + "merge/merge.go",
			Old: "m.IncomingPersons = input.Ledger.IncomingPersons", New: "",
			Test: "TestTakeSourceMakesNoDisputedMoveOfAnIncrementalExport", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "take-source-removes-a-disputed-remapping", File: directory + "merge/conflict.go",
			Old: "m.HasDisputedTarget", New: "false",
			Test: "TestTakeSourceMakesNoDisputedMoveOfAnIncrementalExport", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "line-ignores-entry-members", File: directory + "merge/conflict.go",
			Old: "xxh3.Hash(entry.EncodeOtherMembers())", New: "0",
			Test: "TestOutdatedLineKeepsAChangedEntryMember", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "update-ends-a-confirmation", File: directory + "merge/other_person.go",
			Old: "return row.OtherPatients[index].ConfirmingRun", New: "return 0",
			Test: "TestConfirmationOutlastsAnUpdateOfTheSamePersons", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "confirmation-covers-a-renamed-entry", File: directory + "merge/other_person.go",
			Old: " || person != row.Person", New: "",
			Test: "TestConfirmationEndsWhenEitherPersonChanges", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "confirmation-covers-a-changed-person", File: directory + "merge/other_person.go",
			Old: " || row.Person != m.Ledger.Rows[name].Person", New: "",
			Test: "TestConfirmationEndsWhenEitherPersonChanges", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "confirmation-covers-any-other-patient", File: directory + "merge/other_person.go",
			Old: "slices.IndexFunc(row.OtherPatients, other.isSamePatient)", New: "slices.IndexFunc(row.OtherPatients, ChartPatient.isConfirmed)",
			Test: "TestConfirmationEndsWhenEitherPersonChanges", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "accepted-conflict-has-the-previous-format", File: directory + "ledger.go",
			Old: "if runNumber != 0 {", New: "if runNumber < 0 {",
			Test: "TestShardWithAnAcceptedConflictHasTheDisputeFormat", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "undo-ignores-an-empty-value", File: directory + "merge/undo.go",
			Old: "if step.HasEmptyValue {", New: "if false {",
			Test: "TestUndoRestoresAnEmptyValue", TestPackage: testPackage, IsBeyondSeeds: true,
		},
	})
}
