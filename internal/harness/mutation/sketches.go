package mutation

// These mutations break the comparison of sketches in a catch-up.
func init() {
	const (
		verdictFile    = "internal/repair/verdict/sketches.go"
		verdictPackage = "./internal/repair/verdict"
		verdictTest    = "TestSketchesProveARecordByTheRuleOfSummaries"
		serverFile     = "internal/protocol/replica/sketch.go"
		serverPackage  = "./internal/protocol/replica"
	)
	addMutations([]Mutation{
		{
			Name: "sketch-sources", File: verdictFile, Test: "TestLiarsThatCopyTheTargetsSketchHideNoWrite",
			Old: "rule.IsEnough)", New: "func(t Tally) bool { return t.ActiveCount+t.RecoveringCount >= rule.Exclusion })",
		},
		{
			Name: "undecided-record-is-not-listed", File: verdictFile, BreaksProgress: true, Test: verdictTest, TestPackage: verdictPackage,
			Old: "r[target].Control.Sketch.UndecidedIDs)", New: "nil)",
		},
		{
			Name: "undecided-source-counts-in-a-sketch", File: verdictFile, NeedsSchedule: true, Test: verdictTest, TestPackage: verdictPackage,
			Old: "updated.abstaining.Add(member)", New: "",
		},
		{
			Name: "undecodable-sketch-agrees", File: verdictFile, NeedsSchedule: true, Test: verdictTest, TestPackage: verdictPackage,
			Old: "undecodable.Add(member)", New: "",
		},
		{
			Name: "undecodable-sketch-agrees-on-a-record", File: verdictFile, NeedsSchedule: true, Test: verdictTest, TestPackage: verdictPackage,
			Old: ".differing | undecodable", New: ".differing",
		},
		{
			Name: "liars-enlarge-the-sketches", File: verdictFile, NeedsSchedule: true, Test: verdictTest, TestPackage: verdictPackage,
			Old: "len(estimates)-1-faults", New: "len(estimates)-1",
		},
		{
			Name: "target-causes-many-sketches", File: "internal/repair/scan/sketches.go", NeedsSchedule: true,
			Old: "result.NextCellCount < 2*cellCount", New: "result.NextCellCount <= cellCount", Test: "TestLyingTargetCausesFewRoundsOfSketches",
		},
		{
			Name: "sketch-has-no-checksum", File: "internal/protocol/sketch/sketch.go", NeedsSchedule: true,
			Old: "remainder.Checksum != 0 || ", New: "",
			Test: "TestCellsThatOnlyLookSingleAreRejected", TestPackage: "./internal/protocol/sketch",
		},
		{
			Name: "sketch-omits-pending-versions", File: serverFile, NeedsSchedule: true,
			Old: "range p.appendPendingVersions(nil, record) {", New: "range p.appendPendingVersions(nil, record)[:0] {",
			Test: "TestTargetsThatShareAScanEachGetTheirOwnPendingWrite",
		},
		{
			Name: "kept-sketch-outlasts-its-records", File: "internal/protocol/replica/membership.go", NeedsSchedule: true,
			Old: "p.firstSketch = nil", New: "", Test: "TestKeptSketchEqualsAComputedOne", TestPackage: serverPackage,
		},
		{
			Name: "sketch-is-no-inspection", File: serverFile, NeedsSchedule: true,
			Old: "r.recordInspection(p)", New: "", Test: "TestSketchIsAnInspection", TestPackage: serverPackage,
		},
		{
			Name: "sketch-of-an-unchecked-disk-counts", File: "internal/repair/agent/positions.go", NeedsSchedule: true,
			Old: "reply.Kind == wire.KindSketch || ", New: "",
			Test: "TestRestartedServerIsNoSourceBeforeItsDiskIsChecked", TestPackage: "./internal/repair/agent",
		},
	})
}
