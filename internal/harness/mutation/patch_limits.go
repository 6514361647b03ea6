package mutation

// These mutations break the limits of a patch: on what a log can prove, and on its operations.
func init() {
	const (
		announcement = "internal/protocol/conditional/announcement.go"
		document     = "internal/jsonpatch/transaction.go"
		patchPackage = "./internal/jsonpatch"
	)
	addMutations([]Mutation{
		{
			Name: "patch-ignores-chain-fence", File: announcement,
			Old: "len(l.winners) > 0 && ", New: "",
			Test: "TestPatchThatSettleKeepsIsNotAppliedAgain", IsBeyondSeeds: true,
		},
		{
			Name: "patch-removes-untested-index", File: document,
			Old: "if !t.isTested(l) {", New: "if false {",
			Test: "TestRefusedPatchChangesNothing", TestPackage: patchPackage, IsBeyondSeeds: true,
		},
		{
			Name: "patch-test-covers-moved-value", File: "internal/jsonpatch/coverage.go",
			Old: "c.marks[next].arrivalStep > testStep", New: "false",
			Test: "TestTestCoversValuesAndNotPaths", TestPackage: patchPackage, IsBeyondSeeds: true,
		},
		{
			Name: "patch-test-ignores-shift", File: "internal/jsonpatch/coverage.go",
			Old: "return element.hasTestedPart ||", New: "return c.marks[nodes[index-1]].hasTestedPart ||",
			Test: "TestTestedElementIsTrackedThroughShifts", TestPackage: patchPackage, IsBeyondSeeds: true,
		},
		{
			Name: "patch-copies-without-limit", File: document,
			Old: "t.copiedBytes > t.maxBytes", New: "false",
			Test: "TestCopiesAndMovesOfOnePatchAreBoundedInTotal", TestPackage: patchPackage, IsBeyondSeeds: true,
		},
		{
			Name: "patch-without-rollback", File: document,
			Old: "undo()", New: "_ = undo",
			Test: "TestPatchInABatchHasTheResultOfAPatchAlone", TestPackage: patchPackage, IsBeyondSeeds: true,
		},
	})
}
