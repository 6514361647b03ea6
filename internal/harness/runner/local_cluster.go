package runner

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/harness/byzantine"
	"pickett.example/maskstore/internal/harness/fault"
	"pickett.example/maskstore/internal/harness/scenario"
	"pickett.example/maskstore/internal/harness/usage"
	"pickett.example/maskstore/internal/util/clock"
)

// The names of the process groups in the usage report.
const (
	serverGroup  = usage.ServerGroup
	liarGroup    = "liars" // of a joined cluster, whose memory says nothing about the product
	agentGroup   = "agents"
	gatewayGroup = "gateway"
)

// behaviorFileName is the file, beside a server's pid file, that switches its behavior.
const behaviorFileName = "behavior"

// childDaemon is a server or repair agent of a cluster that the harness started.
type childDaemon struct {
	*devcluster.Process
	liarCommand []string     // nil for a server that runs the product binary
	afterStart  func() error // may be nil
	isKilled    atomic.Bool
	killCount   atomic.Int64
}

func (s *childDaemon) getBehaviorFile() string {
	return filepath.Join(filepath.Dir(s.ConfigPath), behaviorFileName)
}

func (s *childDaemon) SetBehavior(behavior byzantine.Behavior) error {
	return byzantine.WriteBehaviorFile(s.getBehaviorFile(), behavior)
}

func (s *childDaemon) GetDataDirectory() string { return s.DataDirectory }

func (s *childDaemon) Start() (err error) {
	defer s.isKilled.Store(false)
	if s.liarCommand == nil {
		err = s.Process.Start()
	} else {
		err = s.StartCommand(s.liarCommand[0], s.liarCommand[1:]...)
	}
	if err == nil && s.afterStart != nil {
		return s.afterStart()
	}
	return err
}

// Kill fails if the server has exited by itself, which a restart would otherwise hide.
func (s *childDaemon) Kill() error {
	s.killCount.Add(1)
	if !s.isKilled.Swap(true) {
		if err := checkIsRunning(s.Process); err != nil {
			return err
		}
	}
	return s.Process.Kill()
}

// WaitUntilReady goes on waiting if a later fault kills the server meanwhile.
func (s *childDaemon) WaitUntilReady(ctx context.Context) error {
	const retryInterval = 50 * time.Millisecond
	for {
		killCount, wasKilled := s.killCount.Load(), s.isKilled.Load()
		err := s.Process.WaitUntilReady(ctx)
		isInterrupted := wasKilled || s.killCount.Load() != killCount
		if err == nil || !isInterrupted || !clock.Sleep(ctx, retryInterval) {
			return err
		}
	}
}

func checkIsRunning(process *devcluster.Process) error {
	if process.IsRunning() {
		return nil
	}
	return fmt.Errorf("%s exited by itself; its log ends with:\n%s", process.ID, process.ReadLogTail())
}

// localCluster is a cluster of child processes. Its gateway runs only for a workload that uses it.
type localCluster struct {
	*devcluster.Cluster
	servers            []*childDaemon
	agents             []*childDaemon
	temporaryDirectory string
}

func createLocalCluster(spec scenario.Cluster, options Options) (_ *localCluster, err error) {
	c, directory := &localCluster{}, options.Directory
	if directory == "" {
		if c.temporaryDirectory, err = os.MkdirTemp("", "maskstore-harness-"); err != nil {
			return nil, err
		}
		directory = c.temporaryDirectory
	}
	c.Cluster, err = devcluster.Open(devcluster.Options{
		Directory: directory, BinaryPath: options.BinaryPath, ServerCount: spec.ServerCount, SiteCount: spec.SiteCount,
		RepairAgentCount: spec.AgentCount, ArchiveCount: spec.ArchiveCount, RegionCount: spec.RegionCount,
		Faults: spec.Faults, GroupSize: spec.GroupSize, PartitionCount: spec.PartitionCount,
	})
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(c.temporaryDirectory))
	}
	return c, nil
}

// start returns the servers by index once all are active. Only those that may lie run the harness binary.
func (c *localCluster) start(ctx context.Context, e *experiment, harnessPath string) (map[int]fault.Process, error) {
	processes := map[int]fault.Process{}
	for _, process := range c.Servers {
		server := &childDaemon{Process: process}
		index, _ := e.clusterMap.FindServer(process.ID)
		if e.mayLie(index) {
			server.liarCommand = []string{
				harnessPath, "server", "--config", process.ConfigPath, "--secrets", c.ClientConfigPath(),
				"--behavior", string(byzantine.Honest), "--behavior-file", server.getBehaviorFile(),
			}
		}
		if err := errors.Join(os.RemoveAll(server.getBehaviorFile()), server.Start()); err != nil {
			return nil, err
		}
		c.servers, processes[index] = append(c.servers, server), server
	}
	for _, agent := range c.RepairAgents {
		if err := agent.Start(); err != nil {
			return nil, err
		}
		c.agents = append(c.agents, &childDaemon{Process: agent})
	}
	if err := c.waitUntilAllActive(ctx); err != nil {
		return nil, err
	}
	if e.UsesGateway() {
		if err := c.startGateway(ctx); err != nil {
			return nil, err
		}
	}
	e.clusterMap = c.Map() // The activation of a new cluster has signed another epoch, with the same servers.
	_, err := e.store.InstallMap(e.clusterMap.Signed())
	return processes, err
}

func (c *localCluster) waitUntilAllActive(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, fault.RecoveryTimeout)
	defer cancel()
	return c.WaitUntilActive(ctx, c.Servers...)
}

func (c *localCluster) startGateway(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, fault.RecoveryTimeout)
	defer cancel()
	if err := c.Gateway.Start(); err != nil {
		return err
	}
	return c.Gateway.WaitUntilReady(ctx)
}

func (e *experiment) mayLie(server int) bool {
	return (e.RandomFaults.Concurrency > 0 && slices.Contains(e.RandomFaults.Kinds, fault.Lie)) ||
		slices.ContainsFunc(e.schedule, func(event fault.Event) bool {
			return event.Kind == fault.Lie && slices.Contains(event.ServerIndexes, server)
		})
}

func (c *localCluster) listProcesses() map[string][]int {
	processIDs := map[string][]int{}
	groups := map[string][]*devcluster.Process{serverGroup: c.Servers, agentGroup: c.RepairAgents, gatewayGroup: {c.Gateway}}
	for name, group := range groups {
		for _, process := range group {
			if id := process.PID(); id != 0 {
				processIDs[name] = append(processIDs[name], id)
			}
		}
	}
	return processIDs
}

// checkProcesses fails if a daemon exited that no fault killed.
func (c *localCluster) checkProcesses() error {
	var errs []error
	for _, daemon := range slices.Concat(c.servers, c.agents) {
		if !daemon.isKilled.Load() {
			errs = append(errs, checkIsRunning(daemon.Process))
		}
	}
	return errors.Join(errs...)
}

func (c *localCluster) close() error {
	return errors.Join(c.Close(), os.RemoveAll(c.temporaryDirectory))
}
