package main

import (
	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/harness/demo"
	"pickett.example/maskstore/internal/harness/runner"
)

func newDemoCommand() *cobra.Command {
	var binaries runner.Options
	command := &cobra.Command{
		Use:   "demo",
		Short: "Show a local cluster outvoting two servers that forge an allergy list",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := findBinaries(&binaries); err != nil {
				return err
			}
			return demo.Run(command.Context(), demo.Options{BinaryPath: binaries.BinaryPath, HarnessPath: binaries.HarnessPath, Output: command.OutOrStdout()})
		},
	}
	command.Flags().StringVar(&binaries.BinaryPath, "binary", "", "the maskstore executable `FILE` (default: beside this one)")
	return command
}
