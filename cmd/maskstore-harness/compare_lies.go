package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/harness/byzantine"
	"pickett.example/maskstore/internal/harness/fault"
	"pickett.example/maskstore/internal/harness/runner"
	"pickett.example/maskstore/internal/harness/scenario"
)

func newCompareLiesCommand() *cobra.Command {
	var (
		flags         scenarioFlags
		comparison    runner.LieComparison
		behaviorNames []string
		jsonPath      string
	)
	command := &cobra.Command{
		Use:   "compare-lies SCENARIO",
		Short: "Compare the read p99 under each Byzantine behavior with that when the same servers are stopped",
		Args:  cobra.ExactArgs(1),
	}
	flags.bindScenario(command, func(loaded *scenario.Scenario) error {
		for _, name := range behaviorNames {
			behavior, err := byzantine.ParseBehavior(name)
			if err != nil {
				return err
			}
			comparison.Behaviors = append(comparison.Behaviors, behavior)
		}
		if len(behaviorNames) == 0 {
			comparison.Behaviors = byzantine.ListBehaviors()[1:]
		}
		if err := findBinaries(&flags.options); err != nil {
			return err
		}
		runs, err := runner.CompareLies(command.Context(), loaded, flags.options, comparison)
		if len(runs) == 0 {
			return err
		}
		if len(runs.ListProblems()) > 0 {
			err = errors.Join(err, fmt.Errorf("scenario %s did not pass", loaded.Name))
		}
		writeJSON := func(output io.Writer) error { return json.NewEncoder(output).Encode(runs) }
		return errors.Join(err, writeOptionalFile(jsonPath, writeJSON), runs.WriteText(command.OutOrStdout()))
	})
	flags.bindLocalCluster(command)
	cobra.CheckErr(command.Flags().MarkHidden("config"))
	command.Flags().StringSliceVar(&behaviorNames, "behaviors", nil, "the `NAMES` of the behaviors (default: all)")
	command.Flags().IntSliceVar(&comparison.ValueSizes, "value-bytes", []int{2048, 65536}, "the value `SIZES`, whose loads run at the same time")
	command.Flags().StringVar(&comparison.StopKind, "stop", fault.Kill, "the `KIND` of fault in the references: kill or pause")
	command.Flags().StringVar(&jsonPath, "json-file", "", "also write every run's reports as JSON to `FILE`")
	return command
}
