package simulation

import (
	"runtime"
	"testing"

	"pickett.example/maskstore/internal/testutil/slowtest"
)

func TestSeedsWithLargeChangesKeepThePromises(t *testing.T) {
	slowtest.SkipIfShort(t)
	campaign := Campaign{
		Options:   Options{Ballots: BallotsFromStart, HasLargeChanges: true},
		SeedCount: testSeedCount / 20, WorkerCount: runtime.GOMAXPROCS(0), MaxViolationCount: 3,
	}
	for _, violation := range campaign.Run(t.Context()).Violations {
		t.Errorf("%v\nto see the run: maskstore-harness simulate --ballots from-start --large-changes --first-seed %d --seeds 1 --trace",
			violation, violation.Seed)
	}
}
