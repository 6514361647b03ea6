package simulation

import (
	"testing"

	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/slowtest"
)

// A change of the protocol gives a seed another run. If one of these then passes, its bug is not thereby fixed.
func TestSeedsOfOpenBugs(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, c := range []struct {
		name, bugID, symptom string
		seed                 uint64
		options              Options
	}{
		{"writers", "simulator-42", "no progress", 610234984, Options{}},
		{"patches", "simulator-42", "no progress", 610215971, Options{HasPatches: true}},
		{"expiry", "checker-2", "repeated request", 610307467, Options{}},
		{"recovery", "checker-1", "not linearizable", 610231150, Options{}},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			knownbug.ExpectFailure(t, c.bugID, c.symptom, func(t *testing.T) {
				c.options.Ballots = BallotsBySeed
				if result := Run(c.seed, c.options); result.Violation != nil {
					t.Fatal(result.Violation)
				}
			})
		})
	}
}
