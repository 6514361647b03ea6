package runner

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/harness/byzantine"
	"pickett.example/maskstore/internal/harness/report"
	"pickett.example/maskstore/internal/harness/scenario"
	"pickett.example/maskstore/internal/testutil/clustertest"
	"pickett.example/maskstore/internal/testutil/corelock"
)

func TestMain(m *testing.M) {
	corelock.Reserve()
	clustertest.Main(m)
}

// loadScenario reads a shipped scenario, reduced to a size that a small machine can run.
// Limits on speed are removed: they are checked by the full scenarios.
func loadScenario(t testing.TB, name string, overrides ...string) *scenario.Scenario {
	reductions := []string{"warmup=0s", "keys=200", "gc_percent=0", "preload_outstanding=32", "cluster.partitions=64"}
	loaded, err := scenario.Load("../../../scenarios/"+name+".toml", append(reductions, overrides...))
	if err != nil {
		t.Fatal(err)
	}
	loaded.Expect = scenario.Expectations{AllowFailures: loaded.Expect.AllowFailures}
	return loaded
}

func newOptions(t testing.TB) Options {
	return Options{
		BinaryPath: clustertest.BuildBinary(t, "maskstore"), HarnessPath: clustertest.BuildBinary(t, "maskstore-harness"),
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
}

func runScenario(t *testing.T, name string, overrides ...string) *report.Report {
	return runLoadedScenario(t, loadScenario(t, name, overrides...))
}

func runLoadedScenario(t *testing.T, loaded *scenario.Scenario) *report.Report {
	r, err := Run(t.Context(), loaded, newOptions(t))
	if err != nil {
		t.Fatal(err)
	}
	if err := r.WriteText(t.Output()); err != nil {
		t.Fatal(err)
	}
	return r
}

func requirePass(t *testing.T, r *report.Report) {
	t.Helper()
	if len(r.Problems) > 0 {
		t.Fatalf("problems: %q", r.Problems)
	}
}

// TestEveryBehaviorIsMasked switches the same b servers through all behaviors in one run.
func TestEveryBehaviorIsMasked(t *testing.T) {
	t.Parallel()
	const stepMilliseconds = 700
	for name, servers := range map[string]string{"two-lying": "[0, 1]", "three-lying": "[0, 1, 2]"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			behaviors := byzantine.Behaviors[1:]
			overrides := []string{fmt.Sprintf("duration=%dms", stepMilliseconds*len(behaviors)), "workloads.0.clients=16", "clients.tls_only=0.5", "workloads.0.rate=600"}
			for index, behavior := range behaviors {
				overrides = append(overrides, fmt.Sprintf(`faults.%d={kind="lie", behavior=%q, servers=%s, at="%dms"}`, index, behavior, servers, index*stepMilliseconds))
			}
			r := runScenario(t, name, overrides...)
			requireBothTransports(t, r)
			if requirePass(t, r); len(r.Faults) != len(behaviors) {
				t.Fatalf("%d faults were applied, expected %d", len(r.Faults), len(behaviors))
			}
		})
	}
}

func TestMoreThanBLiarsAreReported(t *testing.T) {
	t.Parallel()
	r := runScenario(t, "two-lying", "duration=2s", "workloads.0.clients=4", "workloads.0.rate=200",
		`faults.0={kind="lie", behavior="forge", target="all"}`)
	if r.Check.ViolationCount == 0 || !strings.HasSuffix(r.FormatHeadline(), "status=fail") {
		t.Fatalf("check result is %+v, expected violations", r.Check)
	}
}

func TestHotRecordWithLiars(t *testing.T) {
	r := runScenario(t, "hot-record-lying", "keys=1", "duration=2s", "timeout=1m")
	if requirePass(t, r); r.Writers.ClientCount != 200 || r.Writers.Min == 0 || r.ReadRounds.Max == 0 {
		t.Fatalf("writers are %+v and rounds are %+v, expected 200 writers that all finish a write", r.Writers, r.ReadRounds)
	}
}

func TestConditionalWritesAndDeletesWithLiars(t *testing.T) {
	t.Parallel()
	r := runScenario(t, "two-lying", "keys=5", "duration=2s", "timeout=1m", "faults.0.at=0s",
		`workloads.0={clients=8, reads=1, writes=1, conditional=1.0, deletes=0.3}`)
	if requirePass(t, r); r.ConflictCount == 0 || r.ConflictCount == r.ConditionalCount {
		t.Fatalf("%d of %d conditional writes had a conflict, expected some but not all", r.ConflictCount, r.ConditionalCount)
	}
}

func TestKillOfAllServersLosesNoWrite(t *testing.T) {
	t.Parallel()
	for name, faultIndex := range map[string]int{"kill-all": 0, "kill-all-lying": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := runScenario(t, name, "duration=4s", "timeout=1s", "workloads.0.clients=4", "workloads.0.rate=200", "workloads.0.writes=1", "workloads.0.reads=1",
				fmt.Sprintf("faults.%d.at=2s", faultIndex))
			if requirePass(t, r); r.TotalFailureCount == 0 {
				t.Fatal("no operation failed, expected failures while every server was down")
			}
		})
	}
}

// TestEveryKindOfFaultIsMasked has at most two faulty servers at any time, however slowly they recover.
func TestEveryKindOfFaultIsMasked(t *testing.T) {
	t.Parallel()
	overrides := []string{"duration=5s", "workloads.0.clients=16", "clients.tls_only=0.5", "workloads.0.rate=600", "network.min_round_trip=1ms", "network.max_round_trip=3ms",
		`faults.0={kind="writer-crash", every="500ms"}`, `faults.1={kind="wipe", servers=[0], at="500ms", duration="200ms"}`}
	for index, kind := range []string{"pause", "cut", "cut-requests", "cut-replies", "slow-link", "rollback"} {
		overrides = append(overrides, fmt.Sprintf(`faults.%d={kind=%q, sites=[1], at="%dms", duration="500ms"}`, index+2, kind, 700*index))
	}
	r := runScenario(t, "open-loop", overrides...)
	requirePass(t, r)
	requireBothTransports(t, r)
	if notes := strings.Join(r.Notes, "\n"); !strings.Contains(notes, "after wipe") || !strings.Contains(notes, "after rollback") {
		t.Errorf("notes are %q, expected the recovery times", r.Notes)
	}
	if r.NetworkLimit.P50 < 1 || r.Overall.Reads.P50 < r.NetworkLimit.P50 {
		t.Errorf("reads are %+v, expected them to be no faster than the network limit %+v", r.Overall.Reads, r.NetworkLimit)
	}
}
