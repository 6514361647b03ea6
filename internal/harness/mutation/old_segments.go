package mutation

// These mutations break the detection of a segment from before a recovery.
func init() {
	const (
		replicaPackage = "./internal/protocol/replica"
		detectionTest  = "TestSegmentFromBeforeARecoveryMakesTheDirectoryIncomplete"
		survivorTest   = "TestSurvivorOfRecoveriesStaysComplete"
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
			Name: "old-segment-is-reported-at-every-opening", File: "internal/protocol/replica/recovery_boundary.go", IsBeyondSeeds: true,
			Test: detectionTest, TestPackage: replicaPackage,
			Old: "r.oldSegments = append(r.oldSegments, entry.Location.Segment)", New: "",
		},
		{
			Name: "old-segment-exempts-the-others", File: "internal/protocol/replica/recovery_boundary.go", IsBeyondSeeds: true,
			Test: "TestSecondSegmentFromBeforeARecoveryIsDetectedToo", TestPackage: replicaPackage,
			Old: "slices.Contains(r.oldSegments, entry.Location.Segment)", New: "slices.Contains(r.oldSegments, 2)",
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
	})
}
