package mutation

// These mutations break export and restore, which the simulator does not run.
func init() {
	const directory = "internal/admin/bulk/"
	mutations := []Mutation{
		{
			Name: "restore-forgets-a-keyless-deletion", File: directory + "restore_deletions.go", Test: "TestKeylessDeletionYieldsOnlyToOverwrite",
			Old: "isDeleted && (!overwrite", New: "false && isDeleted && (!overwrite",
		},
		{
			Name: "restore-misses-a-concurrent-deletion", File: directory + "restore_deletions.go", Test: "TestRestoreReportsAConcurrentKeylessDeletion",
			Old: "!stored.isEqual(", New: "false && stored.isEqual(",
		},
		{
			Name: "restore-ignores-a-carried-deletion", File: directory + "restore_deletions.go", Test: "TestCarriedKeylessDeletionAppliesAfterAnOlderBackup",
			Old: ":= carried, carried", New: ":= keylessDeletions{}, carried",
		},
		{
			Name: "carried-deletion-replaces-a-record", File: directory + "keyless_deletions.go", Test: "TestCarriedKeylessDeletionKeepsLaterValues",
			Old: "carried.removeKey(record.Key)", New: "",
		},
		{
			Name: "carried-deletion-hides-a-record", File: directory + "keyless_deletions.go", Test: "TestOwnBackupRestoresARecordThatFollowedAKeylessDeletion",
			Old: "order != carried", New: "(true || order != carried)",
		},
		{
			Name: "keyless-deletion-keeps-a-stale-value", File: directory + "restore_deletions.go", Test: "TestKeylessDeletionOfAnotherClusterKeepsNoStaleValue",
			Old: "difference.Reason == string(OutcomeImported)", New: "difference.Reason != ReasonAbsent",
		},
		{
			Name: "deleted-value-replaces-an-import", File: directory + "restore_deletions.go", Test: "TestImportAfterAKeylessDeletionSurvivesEarlierBackups",
			Old: "difference.Reason == string(OutcomeImported)", New: "false",
		},
		{
			Name: "carried-deletion-replaces-an-omitted-record", File: directory + "restore_scan.go", Test: "TestRandomRestoresMatchTheModel",
			Old: "isDeleted && !slices", New: "isDeleted || false && !slices",
		},
		{
			Name: "keyless-deletion-ignores-its-prefix", File: directory + "keyless_deletions.go", Test: "TestRandomRestoresMatchTheModel",
			Old: "strings.HasPrefix(key, prefix)", New: "strings.HasPrefix(key, prefix[:0])",
		},
		{
			Name: "restore-lists-a-deletion-of-a-written-record", File: directory + "restore_deletions.go", Test: "TestOwnBackupRestoresARecordThatFollowedAKeylessDeletion",
			Old: "listed.removeKey(key)", New: "_ = key",
		},
		{
			Name: "carried-deletion-outranks-its-cluster", File: directory + "keyless_deletions.go", Test: "TestOwnBackupRestoresARecordThatFollowedAKeylessDeletion",
			Old: "Epoch: 1,", New: "Epoch: b.Summary.Epoch,",
		},
		{
			Name: "keyless-deletion-misses-a-proposal", File: directory + "restore_scan.go", Test: "TestKeylessDeletionDecidesAnInterruptedFirstWrite",
			Old: "return visitKey(write.Key)", New: "return nil",
		},
		{
			Name: "keyless-deletion-ignores-a-promise", File: directory + "restore_scan.go", Test: "TestKeylessDeletionReportsAFirstWriteWithoutAReadableKey",
			Old: " || record.Version.IsZero()", New: "",
		},
		{
			Name: "older-backup-ends-an-unfinished-restore", File: directory + "restore_recovery.go", Test: "TestOlderBackupEndsASuspensionOnlyAfterTheLaterRestore",
			Old: "case isUnfinished:", New: "case false && isUnfinished:",
		},
		{
			Name: "old-backup-ends-a-suspension", File: directory + "restore_recovery.go", Test: "TestOldEmptyOrForeignBackupEndsNoSuspensionOfARecovery",
			Old: "lastExport.hasLaterExport(b.Summary.Header)", New: "false",
		},
		{
			Name: "empty-backup-ends-a-suspension", File: directory + "restore_recovery.go", Test: "TestOldEmptyOrForeignBackupEndsNoSuspensionOfARecovery",
			Old: "b.Summary.RecordCount == 0", New: "false",
		},
		{
			Name: "foreign-backup-ends-a-suspension", File: directory + "restore_recovery.go", Test: "TestOldEmptyOrForeignBackupEndsNoSuspensionOfARecovery",
			Old: "b.Summary.ClusterID != clusterMap.ClusterID", New: "false",
		},
		{
			Name: "failed-read-counts-as-a-value", File: directory + "restore_recovery.go", Test: "TestFailedReadIsNoEvidenceOfAValue",
			Old: "errors.Is(err, errFound)", New: "err != nil",
		},
		{
			Name: "restore-leaves-a-proposal", File: directory + "restore_record.go", Test: "TestRestoreLeavesNoEarlierProposalPending",
			Old: "mayBePending := true", New: "mayBePending := false",
		},
		{
			Name: "restore-reverts-its-own-cluster", File: directory + "restore_record.go", Test: "TestOwnBackupKeepsAListThatReplacedAnInvalidValue",
			Old: "r.isOwnBackup() && !r.precedesRecord(current.Version, record)", New: "false",
		},
		{
			Name: "restore-keeps-an-older-provenance", File: directory + "restore_record.go", Test: "TestLatestBackupWinsInEveryOrder",
			Old: "result.needsWrite = isOutdated || ", New: "result.needsWrite = ",
		},
		{
			Name: "restore-orders-by-the-clock", File: directory + "merge/backup_position.go", Test: "TestLatestBackupWinsInEveryOrder",
			Old: "a.clusterHash != b.clusterHash", New: "true",
		},
		{
			Name: "restore-ignores-the-epoch", File: directory + "merge/backup_position.go", Test: "TestLatestBackupWinsInEveryOrder",
			Old: "cmp.Compare(a.epoch, b.epoch), ", New: "",
		},
		{
			Name: "export-misses-an-import", File: directory + "export.go", Test: "TestBackupThatOverlappedAnImportRestoresWithAConflict",
			Old: "version != initialVersions[source]", New: "version.IsZero()",
		},
		{
			Name: "import-skips-restored-lists", File: directory + "restore_state.go", Test: "TestNextImportChecksEveryRestoredList",
			Old: "state.addRestoreProblem(ReasonRestoredLists)", New: "",
		},
		{
			Name: "restore-flags-only-once", File: directory + "restore_state.go", Test: "TestImportDuringARestoreDoesNotCloseItsConflict",
			Old: "range s.isFlagged", New: "range map[restoredPart]bool{}",
		},
		{
			Name: "export-ignores-the-active-key", File: directory + "backup/writer.go", Test: "TestWriterRefusesAnUnknownValueKey",
			Old: ", valueKeyID: valueKeyID", New: "",
		},
		{
			Name: "restore-compares-diverged-versions", File: directory + "restore_record.go", Test: "TestWriteAfterARecoveryIsNotOrderedByItsVersion",
			Old: "case r.mayHaveDiverged():", New: "case false:",
		},
		{
			Name: "restore-forgets-a-selection", File: directory + "restore_state.go", Test: "TestWholeRestoreKeepsTheConflictOfAListFromAnotherBackup",
			Old: "len(state.PartialBackupTimes) > 0", New: "s.options.hasSelection()",
		},
		{
			Name: "export-trusts-its-initial-map", File: directory + "export.go", Test: "TestExportLearnsTheMapAlthoughItsFirstReadsFail",
			Old: "c.learnCurrentMap(ctx, options)", New: "c.store.Map(), error(nil)",
		},
		{
			Name: "window-ignores-slow-reads", File: directory + "window.go", Test: "TestConcurrencyAdaptsToTheLink",
			Old: "case latency > maxLatency:", New: "case false:",
		},
	}
	for index := range mutations {
		mutations[index].TestPackage, mutations[index].IsBeyondSeeds = "./"+directory, true
	}
	addMutations(mutations)
}
