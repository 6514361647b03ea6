package main

import (
	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/repair/daemon"
)

func newRepairCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "repair",
		Short: "Run a repair agent",
		Long: `Run a repair agent. It catches up and activates servers after a restart or a membership
change, copies the writes that a server missed, and names servers that forge replies.

No server answers clients until an agent has activated it. Run two or more agents,
never on a storage server. They keep no records, find each other through the servers,
and divide the work.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			configuration, err := loadConfig(command, config.LoadRepair)
			if err != nil {
				return err
			}
			return daemon.Run(command.Context(), configuration, isolateDaemon(command))
		},
	}
	addConfigFlag(command, "repair.toml")
	return command
}
