package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/harness/fault"
	"pickett.example/maskstore/internal/harness/load"
	"pickett.example/maskstore/internal/harness/scenario"
	"pickett.example/maskstore/internal/util/clock"
)

const (
	// connectionsPerProcess leaves 2,000 of 20,000 descriptors for timers, files and reconnects.
	connectionsPerProcess = 18_000
	preloadClientCount    = 4 // for each machine
	// datagramClientSocketCount allows for the connections that large values need.
	datagramClientSocketCount = 30
	enrollTimeout             = 2 * time.Minute // for each client
	// concurrentEnrollCount clients keep about four cores busy with handshakes at a round trip of 30 ms.
	concurrentEnrollCount = 12
)

// Machine is one of the Count machines that generate load.
type Machine struct {
	Index, Count int
	// ClientsPerProcess is the most that one process opens. 0 derives it from the server count.
	ClientsPerProcess int
}

func (m Machine) validate() error {
	return errors.Join(
		load.CheckRange("machine count", m.Count, 1, 100_000),
		load.CheckRange("machine index", m.Index, 0, max(m.Count-1, 0)),
		load.CheckRange("clients per process", m.ClientsPerProcess, 0, 1<<20),
	)
}

// GetClientStart returns the time in which the machine's clients start. In an upgrade the machines take turns,
// because a load process of the previous release can only end the arrivals of all its clients at once.
func (m Machine) GetClientStart(s *scenario.Scenario) load.Interval {
	if s.IsUpgrade() {
		return s.ClientStart.GetPart(m.Index, max(m.Count, 1))
	}
	return s.ClientStart
}

// countProcesses returns the number of load processes on each machine.
func (e *experiment) countProcesses(machine Machine) (int, error) {
	if err := errors.Join(machine.validate(), load.CheckRange("machine count (at most the client count)", machine.Count, 1, e.CountClients())); err != nil {
		return 0, err
	}
	if err := e.checkBandwidthIsReal(); err != nil {
		return 0, err
	}
	clientsPerProcess := cmp.Or(machine.ClientsPerProcess, max(connectionsPerProcess/e.estimateSocketsPerClient(), 1))
	capacity := machine.Count * clientsPerProcess
	return min((e.CountClients()+capacity-1)/capacity, e.CountClients()/machine.Count), nil
}

func (e *experiment) checkBandwidthIsReal() error {
	hasBandwidthFault := e.hasFault(func(kind string) bool { return kind == fault.Bandwidth })
	if e.network != nil && (e.Network.MegabitsPerSecond > 0 || hasBandwidthFault) {
		return errors.New("load processes cannot share an emulated bandwidth: limit the real links, and set network.local_only")
	}
	return nil
}

func (e *experiment) estimateSocketsPerClient() int {
	serverCount := len(e.clusterMap.Servers)
	return min(datagramClientSocketCount+int((e.Clients.TLSOnlyShare+e.Clients.UDPBlockedShare)*float64(serverCount)), serverCount+1)
}

// Enroll gives each of the machine's clients a certificate, and a cookie from every server, in options.ClientDirectory.
func Enroll(ctx context.Context, s *scenario.Scenario, options Options, machine Machine) error {
	e, err := joinCluster(&scenario.Scenario{Plan: s.Plan}, options)
	if err = errors.Join(err, machine.validate()); err != nil {
		return err
	}
	return e.enrollClients(ctx, load.Shard{Index: machine.Index, Count: machine.Count})
}

func (e *experiment) enrollClients(ctx context.Context, shard load.Shard) error {
	startedAt, indexes := time.Now(), shard.ListClients(&e.Plan)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentEnrollCount)
	for _, index := range indexes {
		if ctx.Err() == nil {
			group.Go(func() error { return e.enrollClient(ctx, index) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	e.logger.Info("enrolled", "clients", len(indexes), "duration", time.Since(startedAt).Round(time.Millisecond))
	return nil
}

func (e *experiment) enrollClient(ctx context.Context, index int) error {
	ctx, cancel := context.WithTimeout(ctx, enrollTimeout)
	defer cancel()
	c, err := e.newClient(index)
	if err != nil {
		return err
	}
	if err := c.open(ctx); err != nil {
		return err
	}
	err = c.store.WaitUntilConnected(ctx)
	for err != nil && clock.Sleep(ctx, time.Second) {
		err = c.store.WaitUntilConnected(ctx)
	}
	return errors.Join(err, c.store.Close())
}

// StartLoadProcesses runs as many copies of command as the machine's clients need, each
// with its process index as one more argument, and waits for them. Each must call RunLoadProcess.
func StartLoadProcesses(ctx context.Context, s *scenario.Scenario, options Options, machine Machine, command []string) error {
	e, err := joinCluster(s, options)
	if err != nil {
		return err
	}
	processCount, err := e.countProcesses(machine)
	if err != nil {
		return err
	}
	e.logger.Info("starting load processes", "count", processCount, "all_clients", e.CountClients())
	errs := make([]error, processCount)
	var processes sync.WaitGroup
	for index := range processCount {
		child := exec.CommandContext(ctx, command[0], append(slices.Clone(command[1:]), strconv.Itoa(index))...)
		child.Env, child.Stderr = newLoadEnvironment(processCount), os.Stderr
		processes.Go(func() {
			if err := child.Run(); err != nil {
				errs[index] = fmt.Errorf("load process %d: %w", index, err)
			}
		})
	}
	processes.Wait()
	return errors.Join(errs...)
}

// Preload writes the machine's share of the scenario's keys, for later runs with preload = "existing".
func Preload(ctx context.Context, s *scenario.Scenario, options Options, machine Machine) error {
	if err := machine.validate(); err != nil {
		return err
	}
	preloading := &scenario.Scenario{Plan: s.Plan}
	preloading.Preload, preloading.Workloads = load.PreloadWrite, []load.Workload{{ClientCount: preloadClientCount * machine.Count}}
	if err := preloading.Plan.Normalize(); err != nil {
		return err
	}
	e, err := joinCluster(preloading, options)
	if err != nil {
		return err
	}
	shard := load.Shard{Index: machine.Index, Count: machine.Count, RunID: uint64(time.Now().UnixNano())}
	source, err := e.prepareShard(ctx, ctx, shard)
	if err == nil {
		source.close()
	}
	return err
}
