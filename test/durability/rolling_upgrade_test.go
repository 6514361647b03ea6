package durability

import (
	"errors"
	"maps"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/clustertest"
)

// The steps are those of docs/runbooks/upgrade.md. The gateway and one workstation stay at the previous release.
func TestRollingUpgradeIsLinearizable(t *testing.T) {
	runForEachRelease(t, compatibleReleases, testRollingUpgrade)
}

func testRollingUpgrade(t *testing.T, r release) {
	previousBinary := r.buildBinary(t)
	f, root := unpackRelease(t, r)
	f.startReleasedCluster(previousBinary)
	f.checkHistory(f.runEditors(previousBinary, func(h *listHistory) {
		f.waitForStatus()
		f.waitForHandovers(h)
		for _, server := range f.Servers { // Each site has one server.
			f.waitForStatus("--can-stop-site", server.Site)
			requireNoError(t, server.Stop())
			f.waitForHandovers(h)
			requireNoError(t, server.Start())
			f.waitForStatus()
			f.waitForHandovers(h)
		}
		requireNoError(t, errors.Join(f.RepairAgents[0].Stop(), f.Start(f.ctx)))
		f.waitForStatus()
		f.waitForHandovers(h)
	}))

	configPath := filepath.Join(root, "bundles", "ward", "client.toml")
	f.requireValueOrOpenProposal(configPath, root, previousBinary)
	for key, expected := range f.expected {
		value, err := exec.CommandContext(f.ctx, previousBinary, "get", "--config", configPath, key).Output()
		if err != nil || string(value) != string(expected) {
			t.Errorf("get %s of release %s returned %.40q and error %v, expected %.40q", key, r.name, value, err, expected)
		}
	}
	f.requireReleasedRecords(configPath)
}

// requireValueOrOpenProposal checks the record whose conditional write was interrupted, and removes it from f.expected.
// An agent completes that write after a minute, so either value is right, but the earlier one must not return.
func (f *fixture) requireValueOrOpenProposal(configPath, root string, previousBinaries ...string) {
	f.t.Helper()
	const key = "proposed"
	allowed := []string{string(f.expected[key]), string(readFile(f.t, filepath.Join(root, "proposals", key)))}
	delete(f.expected, key)
	for _, binaryPath := range append(previousBinaries, clustertest.BuildBinary(f.t, "maskstore")) {
		value, err := exec.CommandContext(f.ctx, binaryPath, "get", "--config", configPath, key).Output()
		index := slices.Index(allowed, string(value))
		if err != nil || index < 0 {
			f.t.Fatalf("%s get %s returned %.40q and error %v, expected one of %.40q", binaryPath, key, value, err, allowed)
		}
		allowed = allowed[index:]
	}
}

// waitForStatus waits until "maskstore status" with the given flags exits with 0.
func (f *fixture) waitForStatus(flags ...string) {
	f.t.Helper()
	var lastOutput []byte
	for clock.Sleep(f.ctx, 100*time.Millisecond) {
		output, err := f.newCommand(append([]string{"status"}, flags...)...).CombinedOutput()
		if err == nil {
			return
		}
		if f.ctx.Err() == nil {
			lastOutput = output
		}
	}
	f.t.Fatalf("status %q did not exit with 0 before the timeout:\n%s", flags, lastOutput)
}

func (h *listHistory) getHandoverCounts() map[string]int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return maps.Clone(h.handoverCounts)
}

// waitForHandovers waits until the clients of each release have replaced one more write of the other release.
func (f *fixture) waitForHandovers(h *listHistory) {
	f.t.Helper()
	initialCounts := h.getHandoverCounts()
	for _, release := range []string{"previous", "current"} {
		for h.getHandoverCounts()[release] == initialCounts[release] {
			if !clock.Sleep(f.ctx, 10*time.Millisecond) {
				f.t.Fatalf("no client of the %s release replaced a write of the other release before the timeout", release)
			}
		}
	}
}
