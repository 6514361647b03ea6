// Command etcd compares maskstore with etcd on the same scenarios, generator, checker, cores and disk.
// It is a module of its own, so that the product does not depend on etcd.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"syscall"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/server/v3/etcdmain"

	"pickett.example/maskstore/internal/harness/load"
	"pickett.example/maskstore/internal/harness/scenario"
)

// The comparison runs its own executable under these subcommands, so that every etcd
// member, and the load of every run, has a new process.
const (
	memberCommandName = "member"
	runCommandName    = "run"
)

func main() {
	if len(os.Args) > 1 && os.Args[1] == memberCommandName {
		etcdmain.Main(os.Args[1:])
		return
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "comparison:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	var c comparison
	root := &cobra.Command{
		Use:               "go -C comparison/etcd run .",
		Short:             "Build maskstore and etcd, run them alternately, and print the ratios",
		Args:              cobra.NoArgs,
		SilenceErrors:     true,
		SilenceUsage:      true,
		CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
		RunE: func(command *cobra.Command, _ []string) error {
			return c.runRounds(command.Context(), command.OutOrStdout())
		},
	}
	root.PersistentFlags().IntVar(&c.roundCount, "rounds", 3, "runs of each system in each case")
	root.Flags().StringSliceVar(&c.caseNames, "cases", []string{peakCase, openLoopCase, hotRecordCase, conditionalCase},
		"`NAMES` of files in scenarios/, without .toml")
	root.Flags().StringSliceVar(&c.systems, "systems", []string{maskstoreSystem, etcdSystem}, "`NAMES` of the systems to run")
	root.PersistentFlags().StringVar(&c.repository, "repository", "../..", "`DIRECTORY` of the maskstore repository")
	root.Flags().StringVar(&c.reportDirectory, "reports", "", "also write each run's JSON report to `DIRECTORY`")
	root.PersistentFlags().StringVar(&c.dataDirectory, "dir", "", "`DIRECTORY` on the disk under test (default the system's temporary directory)")
	root.PersistentFlags().StringArrayVar(&c.overrides, "set", nil, "override a scenario setting for both systems, as `PATH=VALUE`")
	root.PersistentFlags().StringArrayVar(&c.etcdFlags, "etcd-flag", nil, "pass `FLAG` to every etcd member")
	root.PersistentFlags().StringToStringVar(&c.etcdEnvironment, "etcd-env", getTunedEnvironment(), "environment variables of every etcd member, as `NAME=VALUE`, instead of the default ones")
	root.AddCommand(&cobra.Command{
		Use:    runCommandName + " SCENARIO",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			loaded, err := scenario.Load(arguments[0], c.overrides)
			if err != nil {
				return err
			}
			if err := c.setEtcdEnvironment(); err != nil {
				return err
			}
			result, err := measureEtcd(command.Context(), loaded, c.dataDirectory, c.etcdFlags)
			if err != nil {
				return err
			}
			return json.NewEncoder(command.OutOrStdout()).Encode(result)
		},
	})
	root.AddCommand(newEditsCommand(&c))
	return root
}

func newEditsCommand(c *comparison) *cobra.Command {
	var options editOptions
	command := &cobra.Command{
		Use:   "edits",
		Short: "Compare Patch with a compare-and-swap loop, when every client adds an entry to one list",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := errors.Join(load.CheckRange("--rounds", c.roundCount, 1, maxRoundCount),
				load.CheckChoice("--entry-bytes", strconv.Itoa(options.entryBytes), "100", "1000")); err != nil {
				return err
			}
			return c.compareEdits(command.Context(), options, command.OutOrStdout())
		},
	}
	command.Flags().IntVar(&options.entryBytes, "entry-bytes", 100, "the size of an entry: 100 or 1000")
	command.Flags().BoolVar(&options.hasLocalPeers, "local-peers", false, "give etcd's members no delay to each other")
	return command
}

// setEtcdEnvironment sets the variables that the members inherit. This process's runtime has already read its own.
func (c *comparison) setEtcdEnvironment() error {
	for name, value := range c.etcdEnvironment {
		if err := os.Setenv(name, value); err != nil {
			return err
		}
	}
	return nil
}
