package mutation

import "pickett.example/maskstore/internal/harness/simulation"

// Mutation is one deliberate flaw, which a seed of the simulation must catch.
type Mutation struct {
	Name string
	// File, relative to the module root, is compiled with its one occurrence of Old replaced by New.
	// If File is empty, Name is a simulation.Mutation.
	File, Old, New string
	// Test, if set, is a test that must fail. It is in TestPackage, such as "./internal/storage", or else in the simulation.
	Test, TestPackage string
	// BreaksProgress says that the flaw causes an outage, so a seed need not give a wrong answer to catch it.
	BreaksProgress bool
	// Ballots selects the seeds that must catch the flaw.
	Ballots simulation.Ballots
}

// sourceMutations are added by the other files of this package, one for each part of the protocol.
var sourceMutations []Mutation

func addMutations(mutations []Mutation) { sourceMutations = append(sourceMutations, mutations...) }

// List returns every mutation.
func List() []Mutation {
	var mutations []Mutation
	for _, name := range simulation.Mutations {
		mutations = append(mutations, Mutation{Name: string(name)})
	}
	return append(mutations, sourceMutations...)
}
