package mutation

// These mutations remove the bounds on what a server causes by pretending to catch up.
func init() {
	addMutations([]Mutation{
		{
			Name: "repeated-refills-are-unpaced", File: "internal/repair/refill_budget.go", Old: "b.pace.Wait(runtime)", New: "",
			Test: "TestRepeatedRefillsOfOneServerArePaced", IsBeyondSeeds: true,
		},
		{
			Name: "any-progress-prolongs-a-change", File: "internal/admin/membership/catchup.go", Old: "2*count <= checkedCount", New: "count < checkedCount",
			Test: "TestMemberThatReportsSlowProgressDoesNotProlongAChange", IsBeyondSeeds: true,
		},
	})
}
