package runner

import (
	"testing"

	"pickett.example/maskstore/internal/harness/scenario"
)

// During the fault few writes complete, so pending versions and waiting reads pile up. If replies or retries
// grow with that backlog, they fill the links for as long as the load lasts.
func TestServiceReturnsAfterCongestion(t *testing.T) {
	for name, override := range map[string]string{
		"pause":           "clients.tls_only=0",
		"pause over TLS":  "clients.tls_only=1",
		"bandwidth":       `faults.0={kind="bandwidth", target="all", megabits_per_second=0.18, at="3s", duration="3s"}`,
		"crashed writers": `faults.0={kind="crashed-writers", writes=100, at="3s"}`,
	} {
		t.Run(name, func(t *testing.T) {
			loaded, err := scenario.Load("../../../scenarios/congestion.toml", []string{override})
			if err != nil {
				t.Fatal(err)
			}
			requirePass(t, runLoadedScenario(t, loaded))
		})
	}
}
