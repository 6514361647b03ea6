package simulation

import (
	"testing"

	"pickett.example/maskstore/internal/knownbug"
)

// Any change of the random draws can make one of these seeds pass. That is no fix: its bug then needs a scripted test.
func TestKnownFailingSeeds(t *testing.T) {
	for _, test := range []struct {
		bugID, symptom string
		seed           uint64
		hasPatches     bool
	}{
		{"simulator-35", "no progress", 131528707, false},
		{"simulator-35", "no progress", 152791169, true},
	} {
		t.Run(test.bugID, func(t *testing.T) {
			knownbug.ExpectFailure(t, test.bugID, test.symptom, func(t *testing.T) {
				if violation := Run(test.seed, Options{HasPatches: test.hasPatches}).Violation; violation != nil {
					t.Errorf("%v", violation)
				}
			})
		})
	}
}
