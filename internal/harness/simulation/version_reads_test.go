package simulation

import (
	"runtime"
	"testing"
)

func TestReadsWithoutValuesKeepThePromises(t *testing.T) {
	if testing.Short() {
		t.Skip("runs 300 seeds")
	}
	campaign := Campaign{
		Options:   Options{OmitsValues: true},
		SeedCount: 300, WorkerCount: runtime.GOMAXPROCS(0), MaxViolationCount: 3,
	}
	for _, violation := range campaign.Run(t.Context()).Violations {
		t.Error(violation)
	}
}
