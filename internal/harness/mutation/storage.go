package mutation

import "cmp"

const (
	storageDirectory = "internal/storage/"
	replicaPackage   = "./internal/protocol/replica"
)

// A storage flaw is beyond the seeds if the quorum masks it, or if it only costs availability on a disk that counts as lost or full.
func init() {
	mutations := []Mutation{
		{
			Name: "index-confirms-no-batch", File: storageDirectory + "segment.go", Test: "TestZeroedEndOfLogIsNeverTakenForTornWrite",
			Old: "scan.applyIndex(index, expectedLength)", New: "",
		},
		{
			Name: "damaged-value-leaves-partition-complete", File: "internal/protocol/replica/discard.go", Test: "TestEveryBlockFaultIsDetectedConfinedAndRepaired",
			Old: "p.markIncomplete()\n\t\tunused", New: "unused",
		},
		{
			Name: "empty-segment-is-valid", File: storageDirectory + "open.go", Test: "TestLossOfAnyTwoFilesOrOfAllIsReported",
			Old: "contents.length == 0 &&", New: "false &&", IsBeyondSeeds: true,
		},
		{
			Name: "flipped-value-bit-is-not-corrected", File: storageDirectory + "correction.go", Test: "TestFlippedBitAtEveryOffsetIsCorrected",
			Old: "return flipBitIfValid(value, bitIndex, hasDigest)", New: "return bitIndex < 0", IsBeyondSeeds: true,
		},
		{
			Name: "flipped-header-bit-is-not-corrected", File: storageDirectory + "scan.go", Test: "TestFlippedBitAtEveryOffsetIsCorrected",
			Old: "return correctHeader(header, isValid)", New: "return false", IsBeyondSeeds: true,
		},
		{
			Name: "correction-ignores-digest", File: storageDirectory + "correction.go",
			Test: "TestCorrectValueRepairsOneBitAndNeverTwo", TestPackage: "./internal/storage",
			Old: "bitIndex, hasDigest)", New: "bitIndex, func() bool { return true })", IsBeyondSeeds: true,
		},
		{
			Name: "read-error-prevents-opening", File: storageDirectory + "file.go", Test: "TestUnreadableFileDoesNotPreventOpening",
			Old: "hasReadError = true", New: "return nil, true, ErrCorrupt", BreaksProgress: true,
		},
		{
			Name: "older-manifest-wins", File: storageDirectory + "manifest.go", Test: "TestEveryFileCanBeRemovedOrReplaced",
			Old: "slices.MaxFunc", New: "slices.MinFunc", IsBeyondSeeds: true,
		},
		{
			Name: "directory-id-is-ignored", File: storageDirectory + "manifest.go", Test: "TestManifestFromBeforeWipeIsNotTrusted",
			Old: "m.formatVersion > 1 &&", New: "false &&", IsBeyondSeeds: true,
		},
		{
			Name: "foreign-index-is-trusted", File: storageDirectory + "segment.go", Test: "TestFileFromAnotherLogIsReported",
			Old: "if scan.hasConflict {", New: "if false {", IsBeyondSeeds: true,
		},
		{
			Name: "unlisted-segment-is-deleted", File: storageDirectory + "open.go", Test: "TestStaleManifestsLoseNoSegment",
			Old: "size > emptyBatchBytes", New: "size < 0", IsBeyondSeeds: true,
		},
		{
			Name: "sync-ignores-removed-segment", File: storageDirectory + "log.go", Test: "TestStoreIsNotAcknowledgedIntoRemovedSegment",
			Old: "err = s.verifyLink()", New: "", IsBeyondSeeds: true,
		},
		{
			Name: "files-are-not-verified", File: "internal/protocol/replica/maintenance.go", Test: "TestEveryFileCanBeRemovedOrReplaced",
			Old: "now >= m.nextFileCheckAt", New: "false", IsBeyondSeeds: true,
		},
		{
			Name: "reopening-accepts-older-files", File: storageDirectory + "verify.go", Test: "TestDirectoryRolledBackUnderRunningReplicaIsIncomplete",
			Old: "previous != (Position{})", New: "false", IsBeyondSeeds: true,
		},
		{
			Name: "directory-is-not-locked", File: storageDirectory + "fs.go",
			Test: "TestDirectoryIsLockedEvenWithoutLockFile", TestPackage: "./internal/storage",
			Old: `runtime.GOOS != "windows"`, New: `runtime.GOOS == ""`, IsBeyondSeeds: true,
		},
		{
			Name: "bundle-manifest-is-trusted", File: storageDirectory + "migration.go",
			Test: "TestOldBundlesOnEmptyDisksAreIncomplete", TestPackage: "./test/durability",
			Old: "return size == 0, err", New: "return size < 0, err", IsBeyondSeeds: true,
		},
		{
			Name: "no-reserve-for-compaction", File: storageDirectory + "space.go", Test: "TestDiskFullOfLiveDataServesReadsRepairsAndDeletions",
			Old: "max(l.space.maxLiveBytes, l.head.liveBytes.Load()) + ", New: "", IsBeyondSeeds: true,
		},
		{
			Name: "no-reserve-for-deletions", File: "internal/protocol/replica/space.go", Test: "TestDiskFullOfLiveDataServesReadsRepairsAndDeletions",
			Old: "priority = storage.PriorityDeletion", New: "", IsBeyondSeeds: true,
		},
		{
			Name: "opening-needs-space", File: storageDirectory + "open.go", Test: "TestReplicaServesReadsOnDiskFilledByAnotherProgram",
			Old: "isUnchanged := ", New: "isUnchanged := false && ", IsBeyondSeeds: true,
		},
		{
			Name: "no-size-limit", File: storageDirectory + "space.go", Test: "TestWritesSlowDownBeforeDiskUsagePassesItsBound",
			Old: "return ErrCompactionBehind", New: "", IsBeyondSeeds: true,
		},
	}
	for index := range mutations {
		mutations[index].TestPackage = cmp.Or(mutations[index].TestPackage, replicaPackage)
	}
	addMutations(mutations)
}
