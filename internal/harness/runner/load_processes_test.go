package runner

import (
	"testing"

	"pickett.example/maskstore/internal/harness/usage"
)

func TestLoadProcessesShareOneHistory(t *testing.T) {
	t.Parallel()
	r := runScenario(t, "workstations-conditional", "load_processes=3", "keys=5", "duration=1s", "timeout=1m",
		`workloads.0={clients=3, reads=1, writes=1, conditional=1.0}`,
		`faults.0={kind="kill", servers=[0], at="300ms"}`, `faults.1={kind="cut", servers=[1], at="300ms"}`)
	requirePass(t, r)
	if r.Writers.ClientCount != 3 || r.Writers.Min == 0 || len(r.Faults) != 2 {
		t.Errorf("writers are %+v and faults %+v, expected writes from 3 processes and 2 faults", r.Writers, r.Faults)
	}
	cpuSeconds := map[string]float64{}
	for _, group := range r.Usage {
		cpuSeconds[group.Name] = group.CPUSeconds
	}
	if cpuSeconds[usage.LoadGroup] == 0 || cpuSeconds[usage.ServerGroup] == 0 {
		t.Errorf("usage is %+v, expected CPU time of the load and of the servers", r.Usage)
	}
}

func TestLoadProcessesReportViolations(t *testing.T) {
	t.Parallel()
	r := runScenario(t, "two-lying", "load_processes=2", "duration=1s", "workloads.0.clients=2", "workloads.0.rate=200",
		`faults.0={kind="lie", behavior="forge", target="all"}`)
	if r.Check.ViolationCount == 0 {
		t.Fatalf("check result is %+v, expected violations", r.Check)
	}
}
