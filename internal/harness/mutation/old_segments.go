package mutation

// These mutations break the detection of a segment from before a recovery.
func init() {
	const (
		replicaPackage  = "./internal/protocol/replica"
		detectionTest   = "TestSegmentFromBeforeARecoveryMakesTheDirectoryIncomplete"
		survivorTest    = "TestSurvivorOfRecoveriesStaysComplete"
		fingerprintTest = "TestOldSegmentBeforeTheBoundaryMakesTheDirectoryIncomplete"
		tailTest        = "TestUnreadableTailIsNoOldSegment"
		formatTest      = "TestPreviousReleaseOpensNoMetadataWhoseFieldsItMustKeep"
	)
	addMutations([]Mutation{
		{
			Name: "recovery-map-adds-no-boundary", File: "internal/protocol/replica/membership.go", IsBeyondSeeds: true,
			Test: "TestSegmentFromBeforeARecoveryRevivesNoDroppedVersion",
			Old:  "r.addRecoveryBoundary(next)", New: "",
		},
		{
			Name: "opening-adds-no-recovery-boundary", File: "internal/protocol/replica/open.go", IsBeyondSeeds: true,
			Test: detectionTest, TestPackage: replicaPackage,
			Old: "r.addRecoveryBoundary(r.Map())", New: "",
		},
		{
			Name: "old-segment-is-reported-at-every-opening", File: "internal/protocol/replica/replay.go", IsBeyondSeeds: true,
			Test: detectionTest, TestPackage: replicaPackage,
			Old: "r.setRecoveryBoundary(r.recoveryBoundary.Epoch)", New: "",
		},
		{
			Name: "old-segment-exempts-the-others", File: "internal/protocol/replica/replay.go", IsBeyondSeeds: true,
			Test: "TestSecondSegmentFromBeforeARecoveryIsDetectedToo", TestPackage: replicaPackage,
			Old: "r.setRecoveryBoundary(r.recoveryBoundary.Epoch)", New: "r.recoveryBoundary.End, r.recoveryBoundary.Fingerprints = r.log.GetEnd(), nil",
		},
		{
			Name: "recovery-boundary-covers-earlier-entries", File: "internal/protocol/replica/recovery_boundary.go", IsBeyondSeeds: true,
			Test: survivorTest, TestPackage: replicaPackage,
			Old: " && !entry.Location.IsBefore(boundary.End)", New: "",
		},
		{
			Name: "recovery-boundary-covers-copied-commits", File: "internal/protocol/replica/recovery_boundary.go", IsBeyondSeeds: true,
			Test: survivorTest, TestPackage: replicaPackage,
			Old: " && entry.Kind.HasValue()", New: "",
		},
		{
			Name: "old-segment-before-the-boundary-is-accepted", File: "internal/protocol/replica/recovery_boundary.go", IsBeyondSeeds: true,
			Test: fingerprintTest, TestPackage: replicaPackage,
			Old: "replayed[segment] == expected[segment]", New: "true",
		},
		{
			Name: "fingerprint-mismatch-is-reported-at-every-opening", File: "internal/protocol/replica/replay.go", IsBeyondSeeds: true,
			Test: fingerprintTest, TestPackage: replicaPackage,
			Old: "oldSegmentErr != nil", New: "epochErr != nil",
		},
		{
			Name: "fingerprint-covers-unsynced-values", File: "internal/protocol/replica/recovery_boundary.go", IsBeyondSeeds: true,
			Test: "TestPowerLossAfterARecoveryMapLeavesTheDirectoryComplete", TestPackage: replicaPackage,
			Old: "_ = r.recordFailure(r.log.Sync())", New: "",
		},
		{
			Name: "fingerprint-covers-compacted-segments", File: "internal/protocol/replica/recovery_boundary.go", IsBeyondSeeds: true,
			Test: "TestCompactionAfterARecoveryLeavesTheDirectoryComplete", TestPackage: replicaPackage,
			Old: " || !r.log.HasSegment(segment)", New: "",
		},
		{
			Name: "fingerprint-covers-an-unreadable-tail", File: "internal/protocol/replica/recovery_boundary.go", IsBeyondSeeds: true,
			Test: tailTest, TestPackage: replicaPackage,
			Old: "return start.Segment == segment", New: "return false",
		},
		{
			Name: "fingerprint-outlasts-a-discarded-tail", File: "internal/protocol/replica/tails.go", IsBeyondSeeds: true,
			Test: tailTest, TestPackage: replicaPackage,
			Old: "r.deleteFingerprintsOfTails()", New: "",
		},
		{
			Name: "boundary-has-fingerprint-of-an-unreadable-tail", File: "internal/protocol/replica/recovery_boundary.go", IsBeyondSeeds: true,
			Test: tailTest, TestPackage: replicaPackage,
			Old: "r.deleteFingerprintsOfTails()", New: "",
		},
		{
			Name: "rollback-drops-recovery-boundaries", File: "internal/protocol/replica/metadata.go", IsBeyondSeeds: true,
			Test: formatTest, TestPackage: replicaPackage,
			Old: " || m.RecoveryBoundary.Epoch != 0", New: "",
		},
		{
			Name: "rollback-drops-returned-partitions", File: "internal/protocol/replica/metadata.go", IsBeyondSeeds: true,
			Test: formatTest, TestPackage: replicaPackage,
			Old: "+len(m.Returned)", New: "",
		},
		{
			Name: "rollback-drops-unreadable-partitions", File: "internal/protocol/replica/metadata.go", IsBeyondSeeds: true,
			Test: formatTest, TestPackage: replicaPackage,
			Old: "+len(m.Unreadable)", New: "",
		},
		{
			Name: "detected-segment-accepts-another-copy", File: "internal/protocol/replica/replay.go", IsBeyondSeeds: true,
			Test: "TestSecondCopyOfADetectedSegmentIsDetectedToo", TestPackage: replicaPackage,
			Old: "r.setRecoveryBoundary(r.recoveryBoundary.Epoch)", New: "r.setRecoveryBoundary(r.recoveryBoundary.Epoch); delete(r.recoveryBoundary.Fingerprints, 1)",
		},
	})
}
