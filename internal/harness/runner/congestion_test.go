package runner

import (
	"testing"

	"pickett.example/maskstore/internal/harness/scenario"
)

// During the pause no write completes, so pending versions and waiting reads pile up. If replies or retries
// grow with that backlog, they fill the links for as long as the load lasts.
func TestServiceReturnsAfterCongestion(t *testing.T) {
	for _, transport := range []string{"clients.tls_only=0", "clients.tls_only=1"} {
		t.Run(transport, func(t *testing.T) {
			loaded, err := scenario.Load("../../../scenarios/congestion.toml", []string{transport})
			if err != nil {
				t.Fatal(err)
			}
			requirePass(t, runLoadedScenario(t, loaded))
		})
	}
}
