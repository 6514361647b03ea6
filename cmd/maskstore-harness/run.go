package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/harness/runner"
	"pickett.example/maskstore/internal/harness/scenario"
)

func newRunCommand() *cobra.Command {
	var (
		flags  scenarioFlags
		output reportFlags
	)
	command := &cobra.Command{
		Use:   "run SCENARIO",
		Short: "Apply a scenario's load and faults, check the history and report",
		Long:  "Starts a local cluster, or joins the one that --config names. Exits with 1 unless the run passes.",
		Args:  cobra.ExactArgs(1),
	}
	flags.bindScenario(command, func(loaded *scenario.Scenario) error {
		if err := findBinaries(&flags.options); err != nil {
			return err
		}
		r, err := runner.Run(command.Context(), loaded, flags.options)
		return output.writeReport(command, r, err)
	})
	flags.bindDaemonDirectory(command)
	flags.bindClientDirectory(command)
	output.bindReport(command)
	flags.bindLocalCluster(command)
	command.Flags().StringVar(&flags.options.ProfileDirectory, profileFlag, "", "write CPU profiles of the load, one server and one agent to `DIRECTORY`")
	command.MarkFlagsMutuallyExclusive("config", "dir")
	return command
}

func (f *scenarioFlags) bindLocalCluster(command *cobra.Command) {
	command.Flags().StringVar(&f.options.Directory, "dir", "", "keep the cluster and its logs in `DIRECTORY` (default: a temporary one)")
	command.Flags().StringVar(&f.options.BinaryPath, "binary", "", "the maskstore executable `FILE` (default: beside this one)")
}

func findBinaries(options *runner.Options) (err error) {
	if options.HarnessPath, err = os.Executable(); err != nil || options.ClientConfigPath != "" {
		return err
	}
	if options.BinaryPath == "" {
		options.BinaryPath = filepath.Join(filepath.Dir(options.HarnessPath), "maskstore")
	}
	if options.BinaryPath, err = exec.LookPath(options.BinaryPath); err != nil {
		return fmt.Errorf("%w; build both programs with \"go build -o bin/ ./cmd/...\", or pass --binary", err)
	}
	return nil
}
