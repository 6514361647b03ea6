package simulation

import (
	"runtime"
	"testing"
)

func TestReadsWithoutValuesKeepThePromises(t *testing.T) {
	if testing.Short() {
		t.Skip("runs 300 seeds")
	}
	for _, ballots := range []Ballots{BallotsOff, BallotsBySeed} {
		campaign := Campaign{
			Options:   Options{Ballots: ballots, OmitsValues: true},
			SeedCount: 150, WorkerCount: runtime.GOMAXPROCS(0), MaxViolationCount: 3,
		}
		for _, violation := range campaign.Run(t.Context()).Violations {
			t.Errorf("with ballots %v: %v", ballots, violation)
		}
	}
}
