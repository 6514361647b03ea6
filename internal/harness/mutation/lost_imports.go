package mutation

// These mutations let a ballot publish a proposal whose base a recovery has lost.
func init() {
	const partition, test = "internal/repair/recover_partition.go", "TestProposalOnALostImportIsLeftForSettle"
	addMutations([]Mutation{
		{
			Name: "recover-activates-an-ambiguous-proposal", File: partition, Old: "accepted.verdict = VerdictUndecided", New: "",
			Test: test, IsBeyondSeeds: true,
		},
		{
			Name: "second-recover-activates-an-ambiguous-proposal", File: partition, Old: " && !p.mayBeStale(accepted)", New: "",
			Test: test, IsBeyondSeeds: true,
		},
	})
}
