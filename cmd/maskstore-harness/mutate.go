package main

import (
	"fmt"
	"runtime"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/harness/mutation"
)

func newMutateCommand() *cobra.Command {
	var options mutation.Options
	command := &cobra.Command{
		Use:   "mutate [NAME...]",
		Short: "Inject flaws into the protocol code, and require that the simulation catches each",
		Long:  "Needs the source and the go command. Without names it checks every mutation. Exits with 1 if one is not caught.",
		Args:  cobra.OnlyValidArgs,
		RunE:  func(command *cobra.Command, names []string) error { return checkMutations(command, names, options) },
	}
	for _, m := range mutation.List() {
		command.ValidArgs = append(command.ValidArgs, m.Name)
	}
	command.Long += "\n\nMutations:\n  " + strings.Join(command.ValidArgs, "\n  ")
	flags := command.Flags()
	flags.StringVar(&options.ModuleDirectory, "source", ".", "the `DIRECTORY` with go.mod")
	flags.Uint64Var(&options.SeedCount, "seeds", 200000, "the most seeds for one mutation")
	flags.IntVar(&options.WorkerCount, "workers", runtime.GOMAXPROCS(0), "seeds to run in parallel")
	flags.BoolVar(&options.ChecksOnlyResults, "results-only", false, "check only what operations return, not the servers' states")
	return command
}

func checkMutations(command *cobra.Command, names []string, options mutation.Options) error {
	missedCount := 0
	for _, m := range mutation.List() {
		if len(names) > 0 && !slices.Contains(names, m.Name) {
			continue
		}
		violation, err := m.Check(command.Context(), options)
		var outcomes []string
		switch {
		case command.Context().Err() != nil:
			return command.Context().Err()
		case err != nil:
			missedCount++
			outcomes = append(outcomes, "NOT CAUGHT: "+err.Error())
		case violation != nil:
			outcomes = append(outcomes, fmt.Sprintf("seed %d: %s", violation.Seed, violation.Kind))
		}
		if err == nil && m.Test != "" {
			outcomes = append(outcomes, m.Test+" fails")
		}
		fmt.Fprintf(command.OutOrStdout(), "%-40s %s\n", m.Name, strings.Join(outcomes, "; "))
	}
	if missedCount > 0 {
		return fmt.Errorf("%d mutations were not caught", missedCount)
	}
	return nil
}
