package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/util/progress"
)

const defaultBasePort = 7480

func newDevCommand() *cobra.Command {
	options := devcluster.Options{DefaultBasePort: defaultBasePort, UsesPreferredGroupSize: true, ArchiveCount: 1}
	var faults int
	command := &cobra.Command{
		Use:   "dev --dir DIRECTORY",
		Short: "Run a whole cluster on this machine",
		Long: `Create or reopen a cluster in DIRECTORY: one process for each server, a repair agent and a gateway.

It prints a line that starts with "ready" once every server is active. It does not restart a
server that exits. SIGINT or SIGTERM stops the cluster. On Linux its processes also end if the
command is killed. A reopened cluster keeps its parameters, and refuses a flag that contradicts them.

Each daemon takes two consecutive ports, the second for monitoring: the gateway, the agent, and then
the servers. Unless GOMAXPROCS is set, the servers share half of the cores, and each gets at least two.`,
		Example: "  maskstore dev --dir cluster\n  maskstore dev --dir large --servers 240 --sites 60",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if command.Flags().Changed("faults") {
				options.Faults = &faults
			}
			for _, name := range []string{"servers", "sites", "group-size"} {
				if value, _ := command.Flags().GetInt(name); value < 1 && command.Flags().Changed(name) {
					return newUsageError("--%s is %d, expected at least 1", name, value)
				}
			}
			if command.Flags().Changed("base-port") {
				options.DefaultBasePort = 0 // An explicit 0 selects free ports.
			}
			return runDev(command, options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "", "`DIRECTORY` for the cluster's configuration, data and logs")
	flags.IntVar(&options.ServerCount, "servers", 0, "number of servers (default: the group size, 10)")
	flags.IntVar(&options.SiteCount, "sites", 0, "number of sites (default: one for each server)")
	flags.IntVar(&faults, "faults", 2, "Byzantine servers that each group masks")
	flags.IntVar(&options.GroupSize, "group-size", 0, "servers that store each record (default: 4*faults+2 if there are that many sites)")
	flags.IntVar(&options.BasePort, "base-port", 0, fmt.Sprintf("the gateway's port; the other ports follow it, and 0 selects a free range (default %d)", defaultBasePort))
	addTimeoutFlag(command, 10*time.Minute)
	requireFlags(command, "dir")
	cobra.CheckErr(command.MarkFlagDirname("dir"))
	return command
}

func runDev(command *cobra.Command, options devcluster.Options) (err error) {
	if options.BinaryPath, err = os.Executable(); err != nil {
		return err
	}
	ctx := command.Context()
	var isServing atomic.Bool
	var bar *progress.Bar
	options.OnReady = func(*devcluster.Process) { _ = bar.Add(1) }
	options.OnExit = func(process *devcluster.Process, reason error) {
		if isServing.Load() && ctx.Err() == nil {
			command.PrintErrf("%s exited (%v) and is not restarted; its log is %s\n", process.ID, reason, process.LogPath)
		}
	}
	cluster, err := devcluster.Open(options)
	if errors.As(err, new(devcluster.OptionsError)) {
		return usageError{err}
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()

	bar = progress.NewBar(command.ErrOrStderr(), "starting", int64(len(cluster.ListProcesses())), "daemons")
	startContext, cancel := newTimeoutContext(command)
	defer cancel()
	if err := cluster.Start(startContext); errors.Is(err, context.Canceled) {
		return bar.Exit()
	} else if err != nil {
		return errors.Join(err, bar.Exit())
	}
	isServing.Store(true)
	command.PrintErr(describeMissingSlack(cluster.Map().Faults, cluster.Map().GroupSize, len(cluster.Map().GetSites())))
	fmt.Fprintf(command.OutOrStdout(), "ready: %d servers at %d sites, b=%d; gateway %s; client configuration %s\n",
		len(cluster.Servers), len(cluster.Map().GetSites()), cluster.Map().Faults, cluster.GatewayURL(), filepath.Join(options.Directory, "client.toml"))
	<-ctx.Done()
	return nil
}
