package mutation

// These mutations make a client wait for something that its call does not need.
func init() {
	addMutations([]Mutation{
		{
			Name: "failed-member-extends-the-window", File: "internal/protocol/register/operation.go", IsBeyondSeeds: true,
			Test: "TestWriteCountsALegacyMemberSoonAfterPauses", TestPackage: "./internal/protocol/register",
			Old: "o.reporting.Remove(member)", New: "",
		},
	})
}
