package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/harness/runner"
	"pickett.example/maskstore/internal/harness/saturate"
)

func newSaturateCommand() *cobra.Command {
	var binaries runner.Options
	var options saturate.Options
	command := &cobra.Command{
		Use:   "saturate",
		Short: "Measure the throughput, CPU time and latency of one server",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := findBinaries(&binaries); err != nil {
				return err
			}
			options.BinaryPath = binaries.BinaryPath
			return saturate.Run(command.Context(), options, func(result saturate.Result) {
				_, _ = fmt.Fprintln(command.OutOrStdout(), result)
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&binaries.BinaryPath, "binary", "", "the maskstore executable `FILE` (default: beside this one)")
	flags.IntSliceVar(&options.ServerCores, "server-cores", nil, "confine the server to these `CORES`, such as 0,1")
	flags.IntVar(&options.ClientCount, "clients", 50_000, "the number of workstations")
	flags.IntVar(&options.RecordCount, "records", 50_000, "the number of records")
	flags.IntVar(&options.ValueBytes, "value-bytes", 2100, "the stored size of a value")
	flags.IntSliceVar(&options.Rates, "rates", []int{0}, "the requests per second of each measurement; 0 saturates the server")
	flags.DurationVar(&options.Duration, "duration", 3*time.Second, "the length of each measurement")
	flags.Float64Var(&options.CachedShare, "cached-share", 1, "the share of the log that may stay in the page cache")
	return command
}
