package main

import (
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/gateway"
	"pickett.example/maskstore/internal/gateway/limits"
)

// gatewayGCPercent applies below the memory limit. An idle gateway's heap is so small that, at Go's
// default, every third value of 1 MB would start a collection. See journal/gateway-limits.md.
const gatewayGCPercent = 400

func newGatewayCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Serve the HTTP API",
		Long: `Serve the HTTP API. The gateway holds the secrets and sees records in plain text,
so run it on the workstation or application host, never on a storage server.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			file, err := loadConfig(command, config.LoadGateway)
			if err != nil {
				return err
			}
			if os.Getenv("GOMEMLIMIT") == "" {
				debug.SetMemoryLimit(limits.GetHeapLimit())
			}
			if os.Getenv("GOGC") == "" {
				debug.SetGCPercent(gatewayGCPercent)
			}
			return gateway.Run(command.Context(), file, gateway.Options{
				Logger: isolateDaemon(command), Timeout: getTimeout(command), HeapBytes: debug.SetMemoryLimit(-1),
			})
		},
	}
	addConfigFlag(command, "gateway.toml")
	addTimeoutFlag(command, defaultTimeout)
	return command
}
