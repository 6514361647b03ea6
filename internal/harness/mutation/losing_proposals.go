package mutation

// These mutations keep a conditional write that lost its slot before a recovery, or take another write for one.
func init() {
	const restore, settle = "internal/admin/bulk/restore_recovery.go", "internal/admin/recovery/settle.go"
	const bulkPackage, recoveryPackage = "./internal/admin/bulk/", "./internal/admin/recovery/"
	const provenance, originTest = "internal/admin/bulk/merge/provenance.go", "TestChoiceHasTheCandidatesOriginUntilAClientWrites"
	const stateTest = "TestWholeRestoreReplacesAStaleSourceStateThatHasAConflictOfARestore"
	addMutations([]Mutation{
		{
			Name: "restore-keeps-a-losing-proposal", File: restore, Old: "(hasLostSlot ||", New: "(false && hasLostSlot ||",
			TestPackage: bulkPackage, Test: "TestRestoreReplacesALosingProposal", IsBeyondSeeds: true,
		},
		{
			Name: "restore-rewrites-the-winner", File: restore, Old: " && !hasSameValue(current, record)", New: "",
			TestPackage: bulkPackage, Test: "TestRestoreKeepsASurvivorFromTheBackupsSlotOrALaterOne", IsBeyondSeeds: true,
		},
		{
			Name: "restore-takes-a-later-write-for-a-loser", File: restore, Old: "return isSuspended &&", New: "return hasLostSlot || isSuspended &&",
			TestPackage: bulkPackage, Test: "TestRestoreKeepsAWriteInTheBackupsSlotAfterTheSuspension", IsBeyondSeeds: true,
		},
		{
			Name: "settle-cannot-reject-a-creation", File: settle, Old: " && !dispute.Current.IsZero()", New: "",
			TestPackage: recoveryPackage, Test: "TestDeletionRejectsAVouchedProposalOnlyOnAnAbsentRecord", IsBeyondSeeds: true,
		},
		{
			Name: "recover-activates-a-losing-proposal", File: "internal/repair/recover_partition.go",
			Old: "!conditional.IsOpenProposal(", New: "owner.version.Counter != 0 || !conditional.IsOpenProposal(",
			Test: "TestLosingProposalIsLeftForSettle", IsBeyondSeeds: true,
		},
		{
			Name: "settle-offers-only-the-losing-proposal", File: "internal/repair/settle_registers.go",
			Old: " || s.clusterMap.Recovery.RecoveredEpoch != 0", New: "",
			Test: "TestLosingProposalIsLeftForSettle", IsBeyondSeeds: true,
		},
		{
			Name: "restore-copy-hides-a-stale-value", File: "internal/admin/bulk/restore_record.go",
			Old: "merge.GetSourceVersion(current.Plaintext, current.Version))", New: "version)",
			TestPackage: bulkPackage, Test: "TestRestoreReplacesAStaleValueThatAnOlderBackupHasRewritten", IsBeyondSeeds: true,
		},
		{
			Name: "restore-copy-drops-import-marks", File: "internal/admin/bulk/restore_record.go",
			Old: "AppendSourceVersion(next.Provenance,", New: "AppendSourceVersion(nil,",
			TestPackage: bulkPackage, Test: "TestRestoreReplacesAStaleImportThatAnOlderBackupHasRewritten", IsBeyondSeeds: true,
		},
		{
			Name: "settle-drops-import-marks", File: settle, Old: "AppendSourceVersion(plaintext.Provenance,", New: "AppendSourceVersion(nil,",
			TestPackage: recoveryPackage, Test: "TestChoiceKeepsTheCandidatesProvenance", IsBeyondSeeds: true,
		},
		{
			Name: "import-decodes-a-source-version-as-marks", File: provenance,
			Old: "= TrimSourceVersion(plaintext.Provenance)", New: "= append(plaintext.Provenance, TrimSourceVersion(nil)...)",
			TestPackage: bulkPackage, Test: "TestRestoreReplacesAStaleImportThatAnOlderBackupHasRewritten", IsBeyondSeeds: true,
		},
		{
			Name: "restore-conflict-hides-a-stale-state", File: "internal/admin/bulk/restore_state.go",
			Old: "s.restorer.newCopy(", New: "(&recordRestorer{Cluster: &Cluster{}}).newCopy(",
			TestPackage: bulkPackage, Test: stateTest, IsBeyondSeeds: true,
		},
		{
			Name: "foreign-restore-hides-a-stale-state", File: "internal/admin/bulk/restore_record.go",
			Old: " || r.store != nil && r.store.Map().Recovery.IsAwaitingRestore()", New: "",
			TestPackage: bulkPackage, Test: stateTest, IsBeyondSeeds: true,
		},
		{
			Name: "restore-keeps-a-placeholder-state", File: restore,
			Old: "stored.BackupTime == placeholderBackupTime || ", New: "",
			TestPackage: bulkPackage, Test: stateTest, IsBeyondSeeds: true,
		},
		{
			Name: "settle-turns-a-restored-value-into-an-edit", File: settle,
			Old: "c.plaintext.Value, version)", New: "c.plaintext.Value, c.version)",
			TestPackage: recoveryPackage, Test: originTest, IsBeyondSeeds: true,
		},
		{
			Name: "blind-choice-has-an-unknown-sequence", File: provenance,
			Old: "cmp.Or(version.Sequence, blindSequence)", New: "cmp.Or(version.Sequence)",
			TestPackage: recoveryPackage, Test: originTest, IsBeyondSeeds: true,
		},
		{
			Name: "edit-of-a-copy-hides-the-first-release", File: provenance,
			Old: "p.IsLegacy() && !p.hasWriteID()", New: "false",
			TestPackage: recoveryPackage, Test: originTest, IsBeyondSeeds: true,
		},
		{
			Name: "settle-hides-an-unknown-history", File: provenance,
			Old: " || DecodeProvenance(current).MayHideEdit(version)", New: "",
			TestPackage: recoveryPackage, Test: "TestChoiceMayHideAnEditOnlyIfTheCandidateMay", IsBeyondSeeds: true,
		},
	})
}
