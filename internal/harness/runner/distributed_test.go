package runner

import (
	"errors"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/harness/report"
	"pickett.example/maskstore/internal/harness/scenario"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

// TestDistributedRun uses two load machines with two processes each, and one injector.
func TestDistributedRun(t *testing.T) {
	options := newOptions(t)
	cluster := clustertest.Start(t, devcluster.Options{PartitionCount: 64})
	options.ClientConfigPath = cluster.ClientConfigPath()
	const scenarioPath = "../../../scenarios/two-paused.toml"
	overrides := []string{"warmup=0s", "duration=2s", "keys=200", "preload=existing", "read_back_all=true",
		"workloads.0.clients=8", "workloads.0.rate=400", "faults.0.duration=500ms"}
	loaded, err := scenario.Load(scenarioPath, overrides)
	if err != nil {
		t.Fatal(err)
	}
	var commands errgroup.Group
	startCommand := func(name string, arguments ...string) {
		command := exec.CommandContext(t.Context(), options.HarnessPath, append([]string{name, scenarioPath, "--config", options.ClientConfigPath}, arguments...)...)
		for _, override := range overrides {
			command.Args = append(command.Args, "--set", override)
		}
		command.Stderr = t.Output()
		commands.Go(command.Run)
	}
	for _, index := range []string{"0", "1"} {
		startCommand("preload", "--machine-index", index, "--machine-count", "2")
	}
	if err := commands.Wait(); err != nil {
		t.Fatal(err)
	}

	collect := CollectOptions{Listener: listen(t), Start: time.Now().Add(6 * time.Second).Truncate(time.Second), InjectorCount: 1, Timeout: time.Minute}
	recordingDirectory := t.TempDir()
	rendezvous := []string{"--collector", collect.Listener.Addr().String(), "--start", strconv.FormatInt(collect.Start.Unix(), 10), "--recording-dir", recordingDirectory}
	startCommand("inject", slices.Concat(rendezvous, []string{"--daemon-dir", filepath.Join(cluster.Directory, "servers")})...)
	for _, index := range []string{"0", "1"} {
		startCommand("load", slices.Concat(rendezvous, []string{"--machine-index", index, "--machine-count", "2", "--clients-per-process", "2"})...)
	}
	overNetwork, err := Collect(t.Context(), loaded, options, collect)
	if err = errors.Join(err, commands.Wait()); err != nil {
		t.Fatal(err)
	}
	checkMergedReport(t, overNetwork)

	collect.Listener = listen(t)
	if collect.RecordingPaths, err = filepath.Glob(filepath.Join(recordingDirectory, "*")); err != nil {
		t.Fatal(err)
	}
	if fromFiles, err := Collect(t.Context(), loaded, options, collect); err != nil || fromFiles.Overall != overNetwork.Overall {
		t.Fatalf("the report from files is %+v with error %v, expected %+v", fromFiles, err, overNetwork)
	}
}

func listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return listener
}

func checkMergedReport(t *testing.T, r *report.Report) {
	requirePass(t, r)
	// 800 Poisson arrivals have a standard deviation of 28.
	if count := r.Overall.Reads.Count + r.Overall.Writes.Count; count < 700 || count > 900 || r.Check.KeyCount != 200 {
		t.Errorf("%d operations on %d keys were merged, expected about 800 on 200", count, r.Check.KeyCount)
	}
	if r.NetworkLimit.P50 <= 0 || r.NetworkLimit.Max >= float64(roundTripTimeout.Milliseconds()) {
		t.Errorf("the network limit is %+v, expected measured round trips", r.NetworkLimit)
	}
	if !strings.Contains(strings.Join(r.Notes, "\n"), "merged 5 recordings") || len(r.Faults) != 1 {
		t.Errorf("notes are %q and faults are %+v, expected 5 recordings and 1 fault", r.Notes, r.Faults)
	}
	if notes := strings.Join(r.Notes, "\n"); !strings.Contains(notes, "load process, in ms: lowest") || strings.Contains(notes, "ms: lowest 0.00") {
		t.Errorf("notes are %q, expected a read p99 for each load process", r.Notes)
	}
}

// TestUpgradeOfClients lets this release stand in for the previous one.
func TestUpgradeOfClients(t *testing.T) {
	t.Parallel()
	options := newOptions(t)
	options.ClientConfigPath = clustertest.Start(t, devcluster.Options{PartitionCount: 64}).ClientConfigPath()
	const scenarioPath = "../../../scenarios/contract-upgrade.toml"
	overrides := []string{"warmup=0s", "duration=3s", "keys=200", "preload=none", "preload_outstanding=8",
		"workloads.0.clients=8", "workloads.0.rate=300", "workloads.1.clients=2",
		"faults.2.at=1s", "faults.2.duration=1s"}
	loaded, err := scenario.Load(scenarioPath, overrides)
	if err != nil {
		t.Fatal(err)
	}
	options.ClientDirectory = t.TempDir()
	if err := Enroll(t.Context(), loaded, options, Machine{Count: 1}); err != nil {
		t.Fatal(err)
	}
	collect := CollectOptions{Listener: listen(t), Timeout: time.Minute}
	collect.Start = time.Now().Add(6 * time.Second).Truncate(time.Second)
	var machines errgroup.Group
	for _, index := range []string{"0", "1"} {
		command := exec.CommandContext(t.Context(), options.HarnessPath, "load", scenarioPath,
			"--config", options.ClientConfigPath, "--client-dir", options.ClientDirectory,
			"--previous-harness", options.HarnessPath,
			"--collector", collect.Listener.Addr().String(), "--start", strconv.FormatInt(collect.Start.Unix(), 10),
			"--machine-index", index, "--machine-count", "2")
		for _, override := range overrides {
			command.Args = append(command.Args, "--set", override)
		}
		command.Stderr = t.Output()
		machines.Go(command.Run)
	}
	r, err := Collect(t.Context(), loaded, options, collect)
	if err = errors.Join(err, machines.Wait()); err != nil {
		t.Fatal(err)
	}
	requirePass(t, r)
	// Each release has about half of 900 Poisson arrivals.
	workstations := r.Subsets[len(r.Subsets)-2]
	if count := workstations.Reads.Count + workstations.Writes.Count; count < 750 || count > 1050 {
		t.Errorf("%d operations of %s were merged, expected about 900", count, workstations.Name)
	}
}
