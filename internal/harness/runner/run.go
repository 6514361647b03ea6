package runner

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"pickett.example/maskstore/internal/harness/fault"
	"pickett.example/maskstore/internal/harness/load"
	"pickett.example/maskstore/internal/harness/report"
	"pickett.example/maskstore/internal/harness/scenario"
	"pickett.example/maskstore/internal/harness/usage"
)

// Options say where a scenario runs.
type Options struct {
	// ClientConfigPath selects a running cluster. If it is empty, Run starts one.
	ClientConfigPath string
	// DaemonDirectory has a subdirectory with a pid file for each local daemon of a running cluster.
	DaemonDirectory string
	// ClientDirectory, if set, keeps a certificate and a state directory for each client between runs.
	ClientDirectory string

	// Directory holds the cluster that Run starts. If it is empty, a temporary one is used and deleted.
	Directory        string
	BinaryPath       string // of maskstore
	HarnessPath      string // of maskstore-harness, for load processes and servers that lie
	ProfileDirectory string // receives CPU profiles, if set

	Logger *slog.Logger
}

// target is what a process can observe and control of the cluster under test.
type target struct {
	processes     map[int]fault.Process
	listProcesses usage.ListProcesses
	local         *localCluster // nil in a cluster that the harness did not start
}

// Run runs a scenario on this machine. A run that completes but does not pass has Problems in its report.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (r *report.Report, err error) {
	if s.IsUpgrade() {
		return nil, fmt.Errorf("scenario %s has upgrade = true, which needs the distributed mode", s.Name)
	}
	if options.ClientConfigPath != "" {
		return runOnJoinedCluster(ctx, s, options)
	}
	err = useLocalCluster(ctx, s, options, func(e *experiment, cluster target) (err error) {
		r, err = e.runAndReport(ctx, cluster, options.ProfileDirectory)
		return err
	})
	return r, err
}

// useLocalCluster starts the scenario's cluster, calls use once it is active, and stops it.
func useLocalCluster(ctx context.Context, s *scenario.Scenario, options Options, use func(*experiment, target) error) (err error) {
	local, err := createLocalCluster(s.Cluster, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, local.close()) }()
	e, err := newExperiment(s, local.ClientConfigPath(), options)
	if err != nil {
		return err
	}
	e.daemonDirectory = filepath.Join(local.Directory, "servers")
	if e.binaryDirectory, err = filepath.Abs(filepath.Dir(options.BinaryPath)); err != nil {
		return err
	}
	restartsClients := e.hasFault(func(kind string) bool { return kind == fault.RestartClients })
	if e.clientDirectory == "" && (restartsClients || e.needsClientDirectory()) {
		e.clientDirectory = filepath.Join(local.Directory, "workstations")
	}
	e.logger.Info("starting the cluster", "servers", len(local.Servers))
	processes, err := local.start(ctx, e, options.HarnessPath)
	if err != nil {
		return err
	}
	if s.FindClientStart() != nil {
		if err := e.enrollClients(ctx, load.Shard{}); err != nil {
			return err
		}
	}
	return use(e, target{processes: processes, listProcesses: local.listProcesses, local: local})
}

func runOnJoinedCluster(ctx context.Context, s *scenario.Scenario, options Options) (*report.Report, error) {
	e, err := joinCluster(s, options)
	if err != nil {
		return nil, err
	}
	var joined target
	if options.DaemonDirectory != "" {
		if joined.processes, joined.listProcesses, err = e.attachDaemons(options.DaemonDirectory); err != nil {
			return nil, err
		}
	}
	for _, event := range e.schedule {
		for _, server := range event.ServerIndexes {
			if (fault.NeedsProcess(event.Kind) || event.Kind == fault.ServerCommand) && joined.processes[server] == nil {
				return nil, fmt.Errorf("fault %q needs the pid file of %s in the daemon directory", event.Label, e.clusterMap.Servers[server].ID)
			}
		}
	}
	return e.runAndReport(ctx, joined, options.ProfileDirectory)
}

func joinCluster(s *scenario.Scenario, options Options) (*experiment, error) {
	e, err := newExperiment(s, options.ClientConfigPath, options)
	if err != nil {
		return nil, err
	}
	if s.Network.IsLocalOnly {
		e.network = nil
	}
	return e, e.checkJoinedFaults()
}

func (e *experiment) runAndReport(ctx context.Context, cluster target, profileDirectory string) (*report.Report, error) {
	var measured measuredRoundTrips
	if cluster.local == nil {
		roundTrips, err := e.measureRoundTrips(ctx)
		if err != nil {
			return nil, err
		}
		measured = measuredRoundTrips{roundTrips}
	}
	source, err := e.prepareLoad(ctx, profileDirectory)
	if err != nil {
		return nil, err
	}
	if cluster.local != nil && e.Cluster.ServerCoreCount > 0 {
		if err := cluster.local.confineProcesses(ctx, e.Cluster.ServerCoreCount, source); err != nil {
			source.close()
			return nil, err
		}
	}
	start := source.chooseStart()
	injector, stopWatching := e.newInjector(start, cluster, true), e.watchAgents(ctx, start)
	profiling := e.startProfiles(ctx, start, e.LoadProcessCount == 1, cluster.local, profileDirectory)
	runErr := source.applyLoad(ctx, injector, cluster.listProcesses)
	found := stopWatching()
	source.close()
	if cluster.local != nil {
		runErr = errors.Join(runErr, cluster.local.checkProcesses())
	} else {
		runErr = errors.Join(runErr, injector.EndPermanentFaults())
	}
	if err := errors.Join(ctx.Err(), profiling.Wait()); err != nil {
		return nil, err
	}

	events := injector.GetEvents()
	r := e.buildReport(ctx, source.getRecording(), events, measured)
	addIdentityNote(r, e.clientDirectory == "")
	e.addDetection(r, found, events, cluster.local != nil)
	if runErr != nil {
		r.AddProblem("%v", runErr)
	}
	return r, nil
}

func (e *experiment) prepareLoad(ctx context.Context, profileDirectory string) (loadSource, error) {
	if e.LoadProcessCount > 1 {
		return e.startLoadProcesses(ctx, profileDirectory)
	}
	return e.prepareShard(ctx, ctx, load.Shard{})
}
