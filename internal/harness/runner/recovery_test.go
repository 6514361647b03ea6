package runner

import "testing"

func TestServiceReturnsWithoutAnOperator(t *testing.T) {
	t.Parallel()
	for name, reductions := range map[string][]string{
		"four-wiped": {"duration=3s", "faults.0.at=1500ms"},
		"restarts-two-silent": {
			"duration=10s", "faults.1.duration=8s", "faults.1.writes=600", "faults.1.keys=200", "faults.2.at=2s", "faults.2.duration=500ms", "faults.2.every=6s",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := runScenario(t, name, append(reductions, "timeout=1s", "workloads.0.clients=4", "workloads.0.rate=400")...)
			if requirePass(t, r); r.TotalFailureCount == 0 {
				t.Fatal("no operation failed, expected failures while the group had no write quorum")
			}
		})
	}
}
