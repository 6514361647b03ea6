package main

import (
	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/harness/runner"
)

func newShardCommand() *cobra.Command {
	return &cobra.Command{
		Use:    runner.ShardCommandName,
		Short:  "Run one load process of a scenario with load_processes above 1; only run starts it",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runner.ServeShard(command.Context(), command.InOrStdin(), command.OutOrStdout())
		},
	}
}
