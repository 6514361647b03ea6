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
			Old: " && !m.isUndone(runNumber)", New: "",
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
			Test: "TestReusedPatientIDIsAConflict", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "disputed-chart-takes-resources", File: directory + "pipeline.go",
			Old: "merged.Identity != merge.IdentityUndisputed", New: "false",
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
			Old: "len(row.Unordered) > 0", New: "false",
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
		{
			Name: "foreign-entry-is-replaced", File: directory + "merge/attribution.go",
			Old: "entry != nil && entry.HasForeignURL()", New: "false",
			Test: "TestEntryWithAnotherFullURLIsNotTheSources", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "moved-entry-gets-no-row", File: directory + "merge/merge.go",
			Old: "m.checkFoundEntries()", New: "",
			Test: "TestEntryThatAClientMovedIsAConflictOnceItsSourceChanges", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "found-entry-counts-as-unedited", File: directory + "merge/bases.go",
			Old: "row.IsFound = true", New: "",
			Test: "TestEntryThatARestoredLedgerLacksFollowsItsSource", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "unknown-mark-hides-blind-write", File: directory + "merge/rows.go",
			Old: " != 0 && !m.isAheadOfLedger()", New: " != 0",
			Test: "TestConflictThatARestoredLedgerLacksIsFoundAgain", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "undo-ignores-lost-run", File: directory + "history.go",
			Old: "case undone.FollowsLostRun:", New: "case false:",
			Test: "TestUndoOfARunThatABackupOverlappedLeavesNothingUnreported", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "file-time-is-ignored", File: directory + "plan/decide.go",
			Old: "decision.order = merge.Unordered", New: "",
			Test: "TestLeftoverFileRevivesNoResource", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "resource-without-patient-gets-no-row", File: directory + "plan/decide.go",
			Old: " || fhir.MayHavePatient(resourceType)", New: "",
			Test: "TestOlderExportAddsNoResourceThatLeftItsPatient", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "skipped-removal-is-no-conflict", File: directory + "merge/skip.go",
			Old: " || !row.GetBase().IsZero()", New: "",
			Test: "TestRemovalFromAValueThatIsNotABundleIsAConflict", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "undated-run-inherits-a-date", File: directory + "history.go",
			Old: "files.ModifiedAt == 0 &&", New: "files.ModifiedAt == 0 && export.Time != 0 &&",
			Test: "TestUndatedEmptyTypeRepeatsNoDatedOne", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "upgraded-row-lacks-file-time", File: directory + "import.go",
			Old: "row.State.Export = r.state.addModificationTime(row.State.Export)", New: "",
			Test: "TestRowOfTheFirstFormatKeepsItsFilesTime", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "every-edit-needs-a-new-intent", File: directory + "merge/ledger.go",
			Old: "a.Edit, b.Edit = nil, nil", New: "",
			Test: "TestClientThatKeepsEditingDoesNotStarveAnImport", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "unmerged-rows-are-unbounded", File: directory + "merge/skip.go",
			Old: "m.limitNewRows()", New: "",
			Test: "TestLedgerOfATooLargeListIsBounded", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "numeric-date-is-accepted", File: directory + "fhir/resource.go",
			Old: "!meta.isOptionalString(\"lastUpdated\")", New: "false",
			Test: "TestInvalidDateAndResearchSubjectAreRefused", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "added-precision-is-no-edit", File: directory + "merge/entries.go",
			Old: "fhir.HasPaddedNumber(entry.GetResource())", New: "false",
			Test: "TestAddedPrecisionIsAnEdit", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "other-members-are-removed", File: directory + "merge/entries.go",
			Old: "entry.EncodeOtherMembers() != nil", New: "false",
			Test: "TestMemberBesideAResourcePreventsASilentRemoval", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "undo-drops-replaced-value", File: directory + "merge/undo.go",
			Old: "return new(step)", New: "return nil",
			Test: "TestUndoRestoresAValueThatWasNotABundle", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "older-deletion-overrides-resource", File: directory + "plan/plan.go",
			Old: "resource.mayReuseID()", New: "false",
			Test: "TestDeletionInAnOlderFileOverridesNoResource", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "every-empty-list-may-be-legacy", File: directory + "merge/bases.go",
			Old: "slices.Contains(m.CheckedTypes, path.Base(m.Key))", New: `(path.Base(m.Key) == "")`,
			Test: "TestEmptyListTakesANewResourceAfterACompleteImport", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "older-dates-are-no-suspicion", File: directory + "merge/order.go",
			Old: "date != 0 && date < knownDate", New: "false",
			Test: "TestOlderUndatedExportRemovesNothing", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "undo-skips-a-clients-medication", File: directory + "merge/medication.go",
			Old: "m.IsUndo && !m.bases[name].IsZero()", New: "false",
			Test: "TestUnreferencedMedicationIsUpdated", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "undo-skips-an-edited-medication", File: directory + "merge/undo.go",
			Old: " || step.decidesEdit()", New: "",
			Test: "TestUndoRevertsTheResolutionOfAnEditedMedication", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "base-advances-without-a-text", File: directory + "merge/rows.go",
			Old: "awaitsText := change.Text == nil", New: "awaitsText := false",
			Test: "TestKilledChangeOfOnlyMetaOrPrecisionIsNotForgotten", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "check-registers-the-source", File: directory + "source.go",
			Old: " || isCheck", New: "",
			Test: "TestRefusedOrUndoneImportLeavesTheBaseURL", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "undone-source-stays-exempt", File: directory + "source.go",
			Old: "len(state.PastExports) == 0", New: "len(state.PastExports) < 0",
			Test: "TestUndoneFirstSourceNoLongerDefinesThePatientIDs", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "undated-pipe-has-no-time", File: directory + "history.go",
			Old: "export.ModifiedAt = time.Now().UnixMicro()", New: "",
			Test: "TestOlderExportDoesNotOverrideAnUndatedOneWithoutFiles", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "oversized-list-is-no-conflict", File: directory + "merge/merge.go",
			Old: "if input.IsOversized {\n\t\treturn skipList(input, ReasonTooLarge)", New: "if input.IsOversized {\n\t\treturn Result{}",
			Test: "TestOmittedListIsAConflictUntilItHasItsChanges", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "resource-without-patient-has-no-type", File: directory + "plan/plan.go",
			Old: " || fhir.MayHavePatient(resource.Name.GetType())", New: "",
			Test: "TestUnrelatedImportFinishesNoInterruptedOne", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "line-ignores-its-source", File: directory + "resolutions.go",
			Old: "line.Source != source", New: "false",
			Test: "TestLineOfAnotherSourceResolvesNothing", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "old-meta-prevents-agreement", File: directory + "merge/rows.go",
			Old: "stored.Meta == base.Meta", New: "false",
			Test: "TestSameChangeOfSourceAndClientIsNoConflict", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "row-forgets-same-as", File: directory + "plan/known.go",
			Old: "patient = state.SameAs", New: "",
			Test: "TestMapWithoutAMergedPatientContradictsNothing", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "outdated-mark-stays", File: directory + "merge/merge.go",
			Old: "mark < m.Ledger.LastWriteID", New: "mark == 0 && m.Ledger.LastWriteID != 0",
			Test: "TestRestoredListOfAKilledImportFollowsItsSourceAfterAnEdit", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "withholding-ends-with-the-dispute", File: directory + "merge/identity.go",
			Old: "m.Identity == IdentityUndisputed &&", New: "false &&",
			Test: "TestWithheldResourceWaitsForAnOperator", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "omission-has-no-file-time", File: directory + "plan/decide.go",
			Old: "decision.state.Export.ModifiedAt = p.fileTimes[resourceType]", New: "",
			Test: "TestLeftoverFileOfACompleteExportRemovesNothing", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "undo-keeps-a-missing-medication", File: directory + "merge/undo.go",
			Old: "wasMissing := previous.State.Presence != NeverSeen", New: "wasMissing := false",
			Test: "TestUndoRemovesAMedicationThatWasMissingBefore", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "undo-skips-a-deleted-medication", File: directory + "merge/medication.go",
			Old: "if s.IsUndo {", New: "if false {",
			Test: "TestKeptPrescriptionKeepsItsMedications", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "skipped-list-is-no-conflict", File: directory + "restore_state.go",
			Old: "s.hasSkippedList.Store(true)", New: "",
			Test: "TestListThatARestoreSkipsIsAConflictOfACopiedSource", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "absolute-drug-is-not-rewritten", File: directory + "fhir/resource.go",
			Old: "resource.rewriteDrugs(options.BaseURL)", New: "resource.rewriteDrugs(\"\")",
			Test: "TestAbsoluteIngredientIsIncludedOrReported", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "export-without-patients-skips-the-check", File: directory + "source.go",
			Old: "isCheck && source.DefinesPatientIDs", New: "false",
			Test: "TestUndoneFirstSourceNoLongerDefinesThePatientIDs", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "refresh-drops-open-versions", File: directory + "merge/medication.go",
			Old: "open.State.Digest == change.Digest", New: "true",
			Test: "TestListKeepsAMedicationConflictOfAnEarlierRelease", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "kept-ingredient-is-removed", File: directory + "merge/medication.go",
			Old: "s.keepReference(ingredient)", New: "_ = ingredient",
			Test: "TestKeptPrescriptionKeepsItsMedications", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "padded-number-in-a-string", File: directory + "fhir/digest.go",
			Old: "stringPattern.ReplaceAll(resource, nil)", New: "resource",
			Test: "TestAddedPrecisionIsAnEdit", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "old-pipe-has-no-time", File: directory + "source.go",
			Old: "r.state.boundUntimedExports()", New: "",
			Test: "TestOlderExportOverridesNoPipeOfAnEarlierRelease", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "old-pipe-is-no-rival", File: directory + "untimed_export.go",
			Old: "export = export.AddUnorderedRival(past.Export)", New: "",
			Test: "TestOlderExportOverridesNoPipeOfAnEarlierRelease", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "pending-changes-are-not-listed", File: directory + "merge/merge.go",
			Old: "m.result.Snapshot = m.getSnapshot()", New: "",
			Test: "TestDryRunAfterAKilledImportIsExact", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "dry-run-ignores-pending-ledger", File: directory + "source.go",
			Old: "r.store.fencedPrefix = formatShardPrefix(r.source.Name)", New: "",
			Test: "TestDryRunAfterAKilledImportIsExact", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "dry-run-ignores-pending-state", File: directory + "state.go",
			Old: "change(proposed)", New: "change(current)",
			Test: "TestDryRunAfterAKilledImportIsExact", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "partial-proposal-is-not-read", File: "internal/protocol/register/failed_put.go",
			Old: "isProposal := c.version.Ballot != wire.Ballot{}", New: "isProposal := false",
			Test: "TestNextWritePublishesExactlyTheProposalThatWasRead", IsBeyondSeeds: true,
		},
		{
			Name: "legacy-sample-is-ignored", File: directory + "legacy.go",
			Old: "append([]string{legacyMarkerKey}, r.plan.SampleKeys...)", New: "[]string{legacyMarkerKey}",
			Test: "TestFirstImportRevivesNoEntryThatABlindWriteRemoved", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "restore-stores-no-legacy-marker", File: directory + "legacy.go",
			Old: "!source.hasLegacyHistory", New: "true",
			Test: "TestLegacyHistoryOutlastsItsListsAndFurtherRestores", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "new-cluster-may-hide-legacy-lists", File: directory + "merge/bases.go",
			Old: "isUnchecked && m.provenance.DefaultWriteID != 0", New: "isUnchecked",
			Test: "TestEmptyListOfANewClusterTakesANewResource", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "row-forgets-its-person", File: directory + "merge/identity.go",
			Old: "cmp.Or(fhir.ParsePerson(change.Text), row.Person)", New: "cmp.Or(row.Person)",
			Test: "TestClientsCorrectionOfAPatientIsAnOrdinaryEdit", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "corrected-patient-cannot-be-kept", File: directory + "merge/conflict.go",
			Old: "ConfirmIdentity && change.Digest.IsZero() && m.hasUnresolvedSuccessor()", New: "ConfirmIdentity",
			Test: "TestCorrectionOfAPatientWithoutARecordedPersonCanBeKept", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "skipped-list-keeps-undone-medication", File: directory + "merge/undo.go",
			Old: " && (m.bases != nil || previous.State.Digest.IsZero())", New: "",
			Test: "TestUndoOfAMedicationReachesAListThatWasUnparsable", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "equal-value-overwrites-precision", File: directory + "merge/rows.go",
			Old: " && !hasOwnPrecision(entry, base, target)", New: "",
			Test: "TestAddedPrecisionSurvivesAChangeOfOnlyPrecisionOrMeta", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "deletion-overrides-later-update", File: directory + "plan/known.go",
			Old: "isUpdatedLater := deletion.ModifiedAt != 0", New: "isUpdatedLater := false",
			Test: "TestDeletionOverridesNoResourceThatWasUpdatedAfterItsDownload", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "found-row-hides-complete-export", File: directory + "merge/order.go",
			Old: " || known.Export.Sequence == 0", New: "",
			Test: "TestOlderExportSkipsAnEntryThatOnlyARestoredListHas", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "clients-medication-is-ignored", File: directory + "merge/medication.go",
			Old: "entry.HasForeignURL() && s.hasClientEntry(name)", New: "false",
			Test: "TestClientsOwnMedicationIncludesNoneOfTheSource", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "undo-ignores-a-later-prescription", File: directory + "merge/undo.go",
			Old: " || m.hasLaterReference(step)", New: "",
			Test: "TestUndoKeepsAOnceMissingMedicationForALaterPrescription", TestPackage: testPackage, IsBeyondSeeds: true,
		},
		{
			Name: "omission-takes-the-newest-file", File: directory + "plan/plan.go",
			Old: "resource.ModifiedAt < oldest", New: "resource.ModifiedAt > oldest",
			Test: "TestLeftoverPartOfACompleteExportRemovesNothing", TestPackage: testPackage, IsBeyondSeeds: true,
		},
	})
}
