package runner

import (
	"math/rand/v2"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/harness/fault"
)

func TestHoldersAreFewMembersOfTheTarget(t *testing.T) {
	random, sizes := rand.New(rand.NewPCG(1, 1)), map[int]bool{}
	event := fault.Event{Spec: fault.Spec{MaxHolderCount: 2}, ServerIndexes: []int{1, 3, 5, 6}}
	for range 100 {
		holders := drawHolders([]uint16{0, 1, 2, 3, 4, 5}, event, random)
		if sizes[len(holders)] = true; slices.ContainsFunc(holders, func(server uint16) bool { return server%2 == 0 }) {
			t.Fatalf("holders are %v, expected only servers 1, 3 and 5", holders)
		}
	}
	if len(sizes) != 2 || !sizes[1] || !sizes[2] {
		t.Fatalf("holder counts are %v, expected 1 and 2", sizes)
	}
}

// The second fault's writes reach enough members for reads to return them, which shows that they are valid.
func TestCrashedWritersLeaveWritesOfUnknownOutcome(t *testing.T) {
	t.Parallel()
	r := runScenario(t, "open-loop", "duration=2s", "workloads.0.clients=4", "workloads.0.rate=200",
		`faults.0={kind="crashed-writers", writes=200}`, `faults.1={kind="crashed-writers", writes=100, keys=200, max_holders=6}`)
	if requirePass(t, r); !slices.Contains(r.Notes, "crashed writers: 300 of 300 left a write of unknown outcome") {
		t.Fatalf("notes are %q, expected 300 writes of unknown outcome", r.Notes)
	}
}
