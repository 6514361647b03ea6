package mutation

// These mutations break the detection of old disks, which random runs do not need: they draw too few.
func init() {
	const serverFile, agentFile = "internal/protocol/replica/recovery.go", "internal/repair/positions.go"
	const firstPositionFile, replicaPackage = "internal/protocol/replica/first_position.go", "./internal/protocol/replica"
	addMutations([]Mutation{
		{
			Name: "old-disk-stays-complete", File: serverFile, Old: "r.markAllIncomplete()", New: "",
			Test: "TestGroupWithSeveralOldDisksServesNoOldValue", IsBeyondSeeds: true,
		},
		{
			Name: "old-disk-is-forgotten", File: serverFile, Old: "repaired\")\n\treturn r.saveMetadata(r.Map(), r.Revocations())", New: "repaired\")\n\treturn nil",
			Test: "TestGroupWithSeveralOldDisksServesNoOldValue", IsBeyondSeeds: true,
		},
		{
			Name: "unchecked-disk-is-a-source", File: agentFile, Old: "return errUncheckedDisk", New: "return nil",
			Test: "TestUncheckedOldDisksAreNoSources", IsBeyondSeeds: true,
		},
		{
			Name: "replaced-disk-is-current", File: agentFile, Old: "wasReplaced := isOtherDirectory", New: "wasReplaced := false",
			Test: "TestReplacedDisksThatReturnAreOld", IsBeyondSeeds: true,
		},
		{
			Name: "empty-disk-replaces-the-position", File: agentFile, Old: " && (!isOtherDirectory || status.Server.ActiveCount > 0)", New: "",
			Test: "TestStartWithEmptyDisksHidesNoOldDisk", IsBeyondSeeds: true,
		},
		{
			Name: "refilled-disk-is-old-again", File: agentFile, Old: "status.Server.RecoveringCount+status.Server.UndecidedCount > 0", New: "true",
			Test: "TestReturningAgentLeavesRefilledDisksActive", IsBeyondSeeds: true,
		},
		{
			Name: "old-disks-exclude-a-committed-version", File: "internal/protocol/register/sources.go", Old: "bound.Less(floor)", New: "false",
			Test: "TestCommittedClaimsOutrankOldDisksForAnAgentWithoutPositions", IsBeyondSeeds: true,
		},
		{
			Name: "unknown-length-replaces-the-position", File: agentFile, Old: "|| !reported.HasUnreadableData", New: "|| true",
			Test: "TestReadErrorsAtTheStartHideNoOldDisk", IsBeyondSeeds: true,
		},
		{
			Name: "unreadable-end-is-forgotten", File: "internal/protocol/replica/open.go", Old: "= stored.BeforeRepair", New: "= wire.LogPosition{}",
			Test: "TestReadErrorsAtTheStartHideNoOldDisk", IsBeyondSeeds: true,
		},
		{
			Name: "restart-forgets-the-position-before-a-repair", File: "internal/protocol/replica/metadata.go", Old: "!r.isFirstPositionReleased", New: "false",
			Test: "TestRestartsAfterARepairHideNoOldDisk", IsBeyondSeeds: true,
		},
		{
			Name: "accepted-position-before-a-repair-is-old", File: agentFile, Old: "reported.BeforeRepair != saved.BeforeRepair && ", New: "",
			Test: "TestRestartsAfterARepairHideNoOldDisk", IsBeyondSeeds: true,
		},
		{
			Name: "first-opening-is-forgotten", File: "internal/protocol/replica/open.go", Old: "r.opening.BeforeRepair = r.opening.AtOpening", New: "",
			Test: "TestRepairAfterTheStartHidesNoOldDisk", IsBeyondSeeds: true,
		},
		{
			Name: "compaction-precedes-the-first-position", File: "internal/storage/compaction.go", Old: "l.saveStagedMetadata()", New: "error(nil)",
			Test: "TestInterruptedCompactionHidesNoOldDisk", IsBeyondSeeds: true,
		},
		{
			Name: "activation-keeps-the-position-before-a-repair", File: firstPositionFile, Old: "r.clearPositionBeforeRepair()", New: "",
			Test: "TestStorageFailureAtTheLastPollHidesNoOldDisk", IsBeyondSeeds: true,
		},
		{
			Name: "read-errors-freeze-the-saved-position", File: agentFile, Old: "store.SetPosition(unreadableKey, position)", New: "",
			Test: "TestLastingReadErrorsHideNoOldDisk", IsBeyondSeeds: true,
		},
		{
			Name: "marked-disk-keeps-its-directory-id", File: serverFile, Old: " || r.changeDirectoryID() != nil", New: "",
			Test: "TestMarkedDiskTakesANewDirectoryIDInTheSameRequest", TestPackage: replicaPackage, IsBeyondSeeds: true,
		},
		{
			Name: "incomplete-snapshot-replaces-the-position", File: agentFile, Old: "&& !mayBeSource", New: "&& !mayBeSource && status.Server.ActiveCount > 0",
			Test: "TestFirstSnapshotReplacesNoSavedPosition", IsBeyondSeeds: true,
		},
		{
			Name: "memory-image-of-a-replaced-directory-is-current", File: agentFile, Old: "(wasReplaced || reported.Current", New: "(reported.Current",
			Test: "TestMemoryImageOfAReplacedDirectoryStopsServing", IsBeyondSeeds: true,
		},
		{
			Name: "falling-position-is-accepted", File: agentFile, Old: "watch.isRolledBack || a.isSecondOldDisk", New: "a.isSecondOldDisk",
			Test: "TestServersRestoredFromMemoryImagesStopServing", IsBeyondSeeds: true,
		},
		{
			Name: "masked-disk-keeps-its-directory-id", File: agentFile, Old: "&& !mayBeSource", New: "&& !mayBeSource && status.Server.ActiveCount == 0",
			Test: "TestMaskedOldDiskHidesNoLaterOldDisk", IsBeyondSeeds: true,
		},
		{
			Name: "partial-activation-drops-the-first-position", File: firstPositionFile, Old: "p.state == wire.StateRecovering || ", New: "",
			Test: "TestPartialActivationHidesNoOldDisk", IsBeyondSeeds: true,
		},
		{
			Name: "undecided-record-drops-the-first-position", File: firstPositionFile, Old: "len(p.undecided) > 0 || ", New: "",
			Test: "TestFirstPositionOutlastsACrashWhileTheDiskIsAnUncheckedSource", TestPackage: replicaPackage, IsBeyondSeeds: true,
		},
		{
			Name: "append-precedes-the-first-position", File: firstPositionFile, Old: "!r.mustSaveFirstPosition.Load()", New: "true",
			Test: "TestFirstPositionOutlastsACrashWhileTheDiskIsAnUncheckedSource", TestPackage: replicaPackage, IsBeyondSeeds: true,
		},
		{
			Name: "full-activation-keeps-the-first-position", File: firstPositionFile, Old: "p.state == wire.StateRecovering", New: "p.isMember",
			Test: "TestFirstPositionEndsWithTheLastRecoveringPartition", TestPackage: replicaPackage, IsBeyondSeeds: true,
		},
		{
			Name: "agent-accepts-an-old-disk", File: agentFile, Old: "!isOld && reported.BeforeRepair", New: "reported.BeforeRepair",
			Test: "TestPartialCatchUpHidesNoOldDiskFromTheNextAgentProcess", IsBeyondSeeds: true,
		},
		{
			Name: "accepted-disk-keeps-the-first-position", File: serverFile, Old: "r.acceptDisk()", New: "",
			Test: "TestAcceptedDiskDropsItsFirstPositionAtAPartialActivation", IsBeyondSeeds: true,
		},
	})
}
