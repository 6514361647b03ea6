package simulation

import (
	"runtime"
	"testing"

	"pickett.example/maskstore/internal/testutil/slowtest"
)

func TestReadsWithoutValuesKeepThePromises(t *testing.T) {
	slowtest.SkipIfShort(t)
	campaign := Campaign{
		Options:   Options{OmitsValues: true},
		SeedCount: 300, WorkerCount: runtime.GOMAXPROCS(0), MaxViolationCount: 3,
	}
	for _, violation := range campaign.Run(t.Context()).Violations {
		t.Error(violation)
	}
}
