// Package runner runs a scenario against maskstore, in one process or in several on many machines.
package runner

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/harness/fault"
	"pickett.example/maskstore/internal/harness/network"
	"pickett.example/maskstore/internal/harness/scenario"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/records/envelope"
)

// experiment is a scenario bound to a cluster. Every process of a run derives the same one.
type experiment struct {
	*scenario.Scenario
	logger           *slog.Logger
	clientConfig     maskstore.Config
	clientConfigPath string
	clientDirectory  string
	harnessPath      string
	daemonDirectory  string
	binaryDirectory  string // of the maskstore that commands run; if it is empty, PATH selects one
	adminConfigPath  string
	getAuthority     func() (*pki.Authority, error)
	agents           []cluster.Server
	credentials      *pki.Credentials
	store            *cluster.Store
	keyring          *envelope.Keyring
	clusterMap       *cluster.Map // as of the start; server indexes refer to it
	schedule         []fault.Event
	network          *network.Network // nil if the links are real, and something else applies their faults
}

func newExperiment(s *scenario.Scenario, clientConfigPath string, options Options) (*experiment, error) {
	file, err := config.LoadClient(clientConfigPath)
	if err != nil {
		return nil, err
	}
	e := &experiment{Scenario: s, logger: options.Logger, agents: file.RepairAgents, clientDirectory: options.ClientDirectory}
	e.daemonDirectory = options.DaemonDirectory
	e.clientConfigPath = clientConfigPath
	e.harnessPath = options.HarnessPath
	if e.adminConfigPath, err = filepath.Abs(filepath.Join(filepath.Dir(clientConfigPath), "admin.toml")); err != nil {
		return nil, err
	}
	e.getAuthority = sync.OnceValues(func() (*pki.Authority, error) { return loadAuthority(e.adminConfigPath) })
	if e.clientConfig, err = maskstore.LoadConfig(clientConfigPath); err != nil {
		return nil, err
	}
	e.clientConfig.StateDirectory = "" // Clients would share their cookies through it.
	e.clientConfig.Logger = slog.New(slog.DiscardHandler)
	if e.credentials, e.store, err = file.Open(); err != nil {
		return nil, err
	}
	if e.keyring, err = file.LoadKeyring(e.store.Map()); err != nil {
		return nil, err
	}
	e.clusterMap = e.store.Map()
	e.network = network.New(e.clusterMap.Servers, network.Options{
		MinRoundTrip: s.Network.MinRoundTrip.Duration, MaxRoundTrip: s.Network.MaxRoundTrip.Duration, Seed: s.Seed,
		BytesPerSecond: s.Network.MegabitsPerSecond * network.BytesPerMegabit,
		LimitsClients:  s.Network.LimitsClients, QueueBytes: s.Network.QueueBytes,
	})
	specs := make([]fault.Spec, len(s.Faults))
	for index, spec := range s.Faults {
		if specs[index], err = spec.AddHotMembers(e.getHotGroup()); err != nil {
			return nil, fmt.Errorf("faults.%d: %w", index, err)
		}
	}
	e.schedule, err = fault.Schedule(specs, e.clusterMap, s.GetEnd(), s.Seed)
	return e, err
}

// hasFault reports whether the scenario may apply a fault whose kind matches.
func (e *experiment) hasFault(matches func(kind string) bool) bool {
	return slices.ContainsFunc(e.schedule, func(event fault.Event) bool { return matches(event.Kind) }) ||
		(e.RandomFaults.Concurrency > 0 && slices.ContainsFunc(e.RandomFaults.Kinds, matches))
}

func (e *experiment) newInjector(start time.Time, daemons target, isAdministrator bool) *fault.Injector {
	var agents []fault.ChildProcess
	if daemons.local != nil {
		for _, agent := range daemons.local.agents {
			agents = append(agents, agent)
		}
	}
	return &fault.Injector{
		Map: e.clusterMap, Processes: daemons.processes, Agents: agents, Network: e.network, Logger: e.logger, Start: start,
		RunCommand: operator{e, start, isAdministrator, daemons}.runCommand,
	}
}

func (e *experiment) getPartition(key uint32) uint32 {
	return e.clusterMap.GetPartition(e.keyring.GetRecordID(e.GetKeyName(key)))
}

// getHotGroup returns the indexes of the servers of the first key.
func (e *experiment) getHotGroup() []uint16 { return e.clusterMap.GetGroup(e.getPartition(0)) }

// newGroupCache returns a concurrent-safe function from a key to the indexes of its servers.
func (e *experiment) newGroupCache() func(key uint32) []uint16 {
	partitions := make([]atomic.Uint32, e.KeyCount) // the partition plus 1, or 0 if not computed
	return func(key uint32) []uint16 {
		if partitions[key].Load() == 0 {
			partitions[key].Store(e.getPartition(key) + 1)
		}
		return e.clusterMap.GetGroup(partitions[key].Load() - 1)
	}
}
