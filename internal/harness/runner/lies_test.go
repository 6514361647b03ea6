package runner

import (
	"testing"

	"pickett.example/maskstore/internal/harness/byzantine"
	"pickett.example/maskstore/internal/harness/fault"
)

func TestCompareLiesRunsEachSizeBetweenReferences(t *testing.T) {
	t.Parallel()
	loaded := loadScenario(t, "lies", "duration=500ms", "keys=20", "workloads.0.clients=2", "workloads.0.rate=50", "workloads.1.clients=4", "workloads.1.rate=20")
	comparison := LieComparison{Behaviors: []byzantine.Behavior{byzantine.DropReads}, ValueSizes: []int{100, 2000}, StopKind: fault.Kill}
	runs, err := CompareLies(t.Context(), loaded, newOptions(t), comparison)
	if err != nil || len(runs.ListProblems()) > 0 {
		t.Fatalf("error is %v and problems are %q", err, runs.ListProblems())
	}
	if len(runs) != 3 || !runs[0].IsReference || runs[1].Name != "drop-reads" || !runs[2].IsReference || runs[1].Reports[1].Name != "2000 B" {
		t.Fatalf("runs are %+v, expected drop-reads at two sizes between two references", runs)
	}
}
