package main

import (
	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/server"
)

func newServerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "server",
		Short: "Run a storage server",
		Long: `Run a storage server until SIGINT or SIGTERM.

After every start the server refuses clients until a repair agent has compared it
with its groups. /readyz on monitor_listen reports when that is done.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			configuration, err := loadConfig(command, config.LoadServer)
			if err != nil {
				return err
			}
			return server.Run(command.Context(), configuration, server.Options{Logger: isolateDaemon(command), OwnsProcess: true})
		},
	}
	addConfigFlag(command, "server.toml")
	return command
}
