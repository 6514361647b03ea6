package main

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/harness/runner"
	"pickett.example/maskstore/internal/harness/scenario"
)

const (
	processIndexFlag = "process-index"
	profileFlag      = "cpu-profile"
)

// rendezvousFlags are given alike to every load process and injector of a run.
type rendezvousFlags struct {
	runner.Rendezvous
	startUnixSeconds int64
}

func (f *rendezvousFlags) bindStart(command *cobra.Command) {
	command.Flags().Int64Var(&f.startUnixSeconds, "start", 0, "the start of the run on the collector's clock, in Unix `SECONDS`")
	requireFlags(command, "start", "config")
}

func (f *rendezvousFlags) bindRendezvous(command *cobra.Command) {
	f.bindStart(command)
	command.Flags().StringVar(&f.CollectorAddress, "collector", "", "the collector's `HOST:PORT`")
	command.Flags().StringVar(&f.RecordingDirectory, "recording-dir", "", "also write the recordings to `DIRECTORY`")
	requireFlags(command, "collector")
}

func (f *rendezvousFlags) getRendezvous() runner.Rendezvous {
	f.Start = time.Unix(f.startUnixSeconds, 0)
	return f.Rendezvous
}

func bindMachine(command *cobra.Command, machine *runner.Machine) {
	command.Flags().IntVar(&machine.Index, "machine-index", 0, "this machine's index among the load machines, from 0")
	command.Flags().IntVar(&machine.Count, "machine-count", 1, "the number of load machines")
}

// newShareCommand returns a command that calls run for this machine's share of a scenario.
func newShareCommand(use, short string, flags *scenarioFlags, run func(context.Context, *scenario.Scenario, runner.Options, runner.Machine) error) *cobra.Command {
	var machine runner.Machine
	command := &cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(1)}
	flags.bindScenario(command, func(loaded *scenario.Scenario) error {
		return run(command.Context(), loaded, flags.options, machine)
	})
	bindMachine(command, &machine)
	requireFlags(command, "config")
	return command
}

func newPreloadCommand() *cobra.Command {
	return newShareCommand("preload SCENARIO", "Write this machine's share of a scenario's keys", &scenarioFlags{}, runner.Preload)
}

func newEnrollCommand() *cobra.Command {
	var flags scenarioFlags
	command := newShareCommand("enroll SCENARIO", "Give this machine's clients their certificates and cookies", &flags, runner.Enroll)
	flags.bindClientDirectory(command)
	requireFlags(command, "client-dir")
	return command
}

func newLoadCommand() *cobra.Command {
	var (
		flags           scenarioFlags
		rendezvous      rendezvousFlags
		machine         runner.Machine
		processIndex    int
		previousHarness string
	)
	command := &cobra.Command{Use: "load SCENARIO", Short: "Run this machine's clients in a distributed run", Args: cobra.ExactArgs(1)}
	flags.bindScenario(command, func(loaded *scenario.Scenario) error {
		if command.Flags().Changed(processIndexFlag) {
			return runner.RunLoadProcess(command.Context(), loaded, flags.options, rendezvous.getRendezvous(), machine, processIndex)
		}
		executable, err := os.Executable()
		if err != nil {
			return err
		}
		child := slices.Concat([]string{executable}, os.Args[1:], []string{"--" + processIndexFlag})
		var releases errgroup.Group
		if loaded.IsUpgrade() {
			previous, err := newPreviousLoadCommand(command, previousHarness, loaded, machine)
			if err != nil {
				return err
			}
			releases.Go(previous.Run)
		}
		err = runner.StartLoadProcesses(command.Context(), loaded, flags.options, machine, child)
		return errors.Join(err, releases.Wait())
	})
	command.Flags().StringVar(&flags.options.ProfileDirectory, profileFlag, "",
		"write a CPU profile of the first load process to `DIRECTORY`")
	command.Flags().StringVar(&previousHarness, previousHarnessFlag, "",
		"the maskstore-harness `FILE` of the previous release, for a scenario that upgrades the clients")
	rendezvous.bindRendezvous(command)
	bindMachine(command, &machine)
	flags.bindClientDirectory(command)
	command.Flags().IntVar(&machine.ClientsPerProcess, "clients-per-process", 0, "the most clients in one process (default: what fits in 18,000 descriptors)")
	command.Flags().IntVar(&processIndex, processIndexFlag, 0, "set for each child process")
	cobra.CheckErr(command.Flags().MarkHidden(processIndexFlag))
	return command
}

func newInjectCommand() *cobra.Command {
	var (
		flags      scenarioFlags
		rendezvous rendezvousFlags
	)
	command := &cobra.Command{Use: "inject SCENARIO", Short: "Apply faults to this machine's servers in a distributed run, and measure them", Args: cobra.ExactArgs(1)}
	flags.bindScenario(command, func(loaded *scenario.Scenario) error {
		return runner.RunInjector(command.Context(), loaded, flags.options, rendezvous.getRendezvous())
	})
	rendezvous.bindRendezvous(command)
	flags.bindDaemonDirectory(command)
	requireFlags(command, "daemon-dir")
	command.Flags().BoolVar(&rendezvous.IsResumed, "resume", false, "join a run that has started, after a power loss of this machine")
	return command
}

func newProbeCommand() *cobra.Command {
	var (
		flags      scenarioFlags
		rendezvous rendezvousFlags
	)
	command := &cobra.Command{Use: "probe SCENARIO", Short: "Measure what the network allows a read, beside a distributed run", Args: cobra.ExactArgs(1)}
	flags.bindScenario(command, func(loaded *scenario.Scenario) error {
		return runner.RunProbe(command.Context(), loaded, flags.options, rendezvous.getRendezvous())
	})
	rendezvous.bindRendezvous(command)
	return command
}

func newCollectCommand() *cobra.Command {
	var (
		flags         scenarioFlags
		rendezvous    rendezvousFlags
		output        reportFlags
		collect       runner.CollectOptions
		listenAddress string
	)
	command := &cobra.Command{Use: "collect SCENARIO [RECORDING...]", Short: "Merge and check the recordings of a distributed run, and report", Args: cobra.MinimumNArgs(1)}
	flags.bindScenario(command, func(loaded *scenario.Scenario) (err error) {
		if collect.Listener, err = net.Listen("tcp", listenAddress); err != nil {
			return err
		}
		defer collect.Listener.Close()
		collect.Start, collect.RecordingPaths = rendezvous.getRendezvous().Start, command.Flags().Args()[1:]
		r, err := runner.Collect(command.Context(), loaded, flags.options, collect)
		return output.writeReport(command, r, err)
	})
	rendezvous.bindStart(command)
	output.bindReport(command)
	command.Flags().StringVar(&listenAddress, "listen", "127.0.0.1:7900", "the `HOST:PORT` for clock readings and recordings")
	command.Flags().IntVar(&collect.InjectorCount, "injectors", 0, "the number of inject and probe commands to wait for")
	command.Flags().DurationVar(&collect.Timeout, "timeout", 5*time.Minute, "how long to wait for recordings after the load has ended")
	return command
}
