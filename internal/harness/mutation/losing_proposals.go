package mutation

// These mutations keep a conditional write that lost its slot before a recovery, or take another write for one.
func init() {
	const restore, settle = "internal/admin/bulk/restore_recovery.go", "internal/admin/recovery/settle.go"
	const bulkPackage, recoveryPackage = "./internal/admin/bulk/", "./internal/admin/recovery/"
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
			Old: "r.newCopy(current))", New: "newSuccessorWithOrigin(current, current.Value))",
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
			Name: "import-decodes-a-source-version-as-marks", File: "internal/admin/bulk/merge/provenance.go",
			Old: "= recovery.TrimSourceVersion(plaintext.Provenance)", New: "= append(plaintext.Provenance, recovery.TrimSourceVersion(nil)...)",
			TestPackage: bulkPackage, Test: "TestRestoreReplacesAStaleImportThatAnOlderBackupHasRewritten", IsBeyondSeeds: true,
		},
	})
}
