package mutation

// The simulator revokes nothing, so only tests catch these flaws.
func init() {
	const directory = "internal/admin/provision"
	for _, mutation := range []Mutation{
		{
			Name: "late-cutoff-is-ignored", File: directory + "/revoke.go", Test: "TestRevocationFollowsTheCutoffsOfLateAnswers",
			Old: "coverage = nextCoverage", New: "coverage = coverageAll",
		},
		{
			Name: "quarantine-accepts-any-cutoff", File: directory + "/revoke.go", Test: "TestCompletionOfARevocationCoversAPostdatedWorkstation",
			Old: "!report.IsFinal()", New: "false",
		},
		{
			Name: "administrator-sends-several-lists", File: directory + "/distribute.go", Test: "TestSavedUnionIsSentAsOneDocument",
			Old: "!offered.IsSingleDocument()", New: "false",
		},
	} {
		mutation.TestPackage, mutation.IsBeyondSeeds = "./"+directory, true
		addMutations([]Mutation{mutation})
	}
}
