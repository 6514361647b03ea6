package durability

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/testutil/clustertest"
	"pickett.example/maskstore/internal/testutil/slowtest"
	"pickett.example/maskstore/internal/util/clock"
)

// upgradeLoad edits one record through a gateway and commands of an earlier release, and later also with this release.
type upgradeLoad struct {
	*fixture
	history *listHistory

	// gatewayMutex guards the gateway's process, and previousBinary, which the gateway and the commands run.
	gatewayMutex   sync.Mutex
	previousBinary string

	workers     sync.WaitGroup
	workerCount uint64
	mayStop     atomic.Bool
}

// startWorker calls write until the load ends.
func (l *upgradeLoad) startWorker(release string, write func(random *rand.Rand, entry string) bool) {
	l.workerCount++
	name, random := fmt.Sprint(release, l.workerCount), rand.New(rand.NewPCG(1, l.workerCount))
	l.workers.Go(func() {
		for attempt := 0; !l.mayStop.Load() && clock.Sleep(l.ctx, time.Duration(random.Int64N(30e6))); attempt++ {
			if write(random, fmt.Sprint(name, "-", attempt)) {
				l.history.writeCount.Add(1)
			}
		}
	})
}

func (l *upgradeLoad) startEditor(release string, getEditor func() editor) {
	l.startWorker(release, func(_ *rand.Rand, entry string) bool { return l.history.editOnce(l.ctx, getEditor(), release, entry) })
}

func (l *upgradeLoad) getPreviousBinary() string {
	l.gatewayMutex.Lock()
	defer l.gatewayMutex.Unlock()
	return l.previousBinary
}

// restartGateway interrupts the gateway's writes. The gateway and the commands then run binaryPath.
func (l *upgradeLoad) restartGateway(binaryPath string) {
	l.t.Helper()
	l.gatewayMutex.Lock()
	defer l.gatewayMutex.Unlock()
	l.previousBinary = binaryPath
	requireNoError(l.t, errors.Join(l.Gateway.Kill(), l.Gateway.StartCommand(binaryPath, "gateway", "--config", l.Gateway.ConfigPath)))
}

func (l *upgradeLoad) startPreviousEditors() {
	versionPath := filepath.Join(l.t.TempDir(), "version")
	_, err := commandEditor{l.previousBinary, l.ClientConfigPath(), versionPath}.runCommand(l.ctx, initialValue, "put")
	token, tokenErr := l.ReadGatewayToken()
	requireNoError(l.t, errors.Join(err, tokenErr))
	l.startEditor("previous", func() editor { return commandEditor{l.getPreviousBinary(), l.ClientConfigPath(), versionPath} })
	for range 4 {
		l.startEditor("previous", func() editor { return gatewayEditor{l.GatewayURL(), token} })
	}
}

func (l *upgradeLoad) startCurrentEditors() {
	command := commandEditor{clustertest.BuildBinary(l.t, "maskstore"), l.AdminConfigPath(), filepath.Join(l.t.TempDir(), "version")}
	l.startEditor("current", func() editor { return command })
	for seed := range uint64(2) {
		client := l.openClient(l.ClientConfigPath())
		l.t.Cleanup(func() { _ = client.Close() })
		interrupted := &clientEditor{client: client, random: rand.New(rand.NewPCG(2, seed))}
		l.startEditor("current", func() editor { return interrupted })
		l.startWorker("current", func(random *rand.Rand, entry string) bool { return l.history.writeOnce(l.ctx, client, random, entry) })
	}
}

func (l *upgradeLoad) stopWorkers() {
	l.mayStop.Store(true)
	l.workers.Wait()
}

// upgradeDaemons moves the servers, one site at a time, and then the agent to binaryPath. adminBinary checks each step.
func (l *upgradeLoad) upgradeDaemons(binaryPath, adminBinary string) {
	l.t.Helper()
	for _, server := range l.Servers { // Each site has one server.
		l.waitForStatusOf(adminBinary, "--can-stop-site", server.Site)
		requireNoError(l.t, server.Stop())
		l.waitForWrites(l.history)
		requireNoError(l.t, server.StartCommand(binaryPath, "server", "--config", server.ConfigPath))
		l.restartGateway(l.getPreviousBinary())
		l.waitForStatusOf(adminBinary)
	}
	agent := l.RepairAgents[0]
	requireNoError(l.t, errors.Join(agent.Stop(), agent.StartCommand(binaryPath, "repair", "--config", agent.ConfigPath)))
	l.waitForStatusOf(adminBinary)
	l.waitForWrites(l.history)
}

// The steps are those of docs/runbooks/upgrade.md. Clients of both releases compete while a server is down.
func TestRollingUpgradeIsLinearizable(t *testing.T) {
	slowtest.SkipIfShort(t)
	previousBinary, currentBinary := seventhRelease.buildBinary(t), clustertest.BuildBinary(t, "maskstore")
	f, root := unpackRelease(t, seventhRelease)
	f.startReleasedCluster(previousBinary)
	l := &upgradeLoad{fixture: f, history: &listHistory{handoverCounts: map[string]int{}}, previousBinary: previousBinary}
	defer l.stopWorkers()
	f.waitForStatusOf(previousBinary)
	l.startPreviousEditors()

	f.requireRefusal("must first be upgraded to release 0.8.0", "cluster", "finish-upgrade")
	l.upgradeDaemons(currentBinary, previousBinary)
	l.startCurrentEditors()
	requireNoError(t, f.Servers[0].Kill())
	for range minHandoverCount {
		f.waitForHandovers(l.history)
	}
	requireNoError(t, f.Servers[0].Start())
	f.waitForStatus()
	f.requireRefusal("import convert", "cluster", "finish-upgrade")
	f.runCommand("import", "convert")
	f.unprovenListErr = maskstore.ErrIncomplete
	l.restartGateway(currentBinary)
	f.waitForHandovers(l.history)

	// The restarted server must count toward the write quorums while the next one misses the new map.
	requireNoError(t, errors.Join(f.Servers[2].Kill(), f.Servers[2].Start()))
	f.waitForStatus()
	requireNoError(t, f.Servers[0].Kill())
	f.finishUpgrade()
	for range minHandoverCount {
		f.waitForHandovers(l.history)
	}
	requireNoError(t, f.Servers[0].Start())
	f.waitForStatus()
	f.waitForHandovers(l.history)

	l.stopWorkers()
	f.checkHistory(l.history)
	f.requireReleasedRecords(filepath.Join(root, "bundles", "ward", "client.toml"))
}
