package runner

import (
	"testing"

	"pickett.example/maskstore/internal/testutil/slowtest"
)

func TestGatewayAndGoClientsShareOneHistoryAcrossAPowerOff(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	r := runLoadedScenario(t, loadScenario(t, "region-loss",
		"cluster={servers=10, group_size=10, partitions=64}", "duration=3s", "timeout=1m", "read_back_all=false",
		`workloads=[{name="workstations", clients=2, rate=100, conditional=0.5}, {name="gateway", gateway=true, clients=2, rate=100, conditional=0.5}]`,
		`faults=[{kind="power-off", sites=[0, 1, 2], at="1s", duration="1s"}, {kind="restart-clients", share=0.5, at="2s", duration="100ms"}]`))
	requirePass(t, r)
	for _, row := range r.WithQuorum {
		if row.Count == 0 || row.FailureCount > 0 {
			t.Errorf("%s: %d of %d failed, expected some operations and no failure", row.Name, row.FailureCount, row.Count)
		}
	}
}
