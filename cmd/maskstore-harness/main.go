// Command maskstore-harness tests and measures maskstore: load, faults, Byzantine servers
// and history checks. It is never deployed with the product.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "maskstore-harness",
		Short:         "Test and measure maskstore under load and faults",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	for _, newCommand := range []func() *cobra.Command{
		// One constructor per line.
		newRunCommand,
		newShardCommand,
		newCompareLiesCommand,
		newSaturateCommand,
		newPreloadCommand,
		newEnrollCommand,
		newLoadCommand,
		newInjectCommand,
		newProbeCommand,
		newCollectCommand,
		newBarrierCommand,
		newServerCommand,
		newDemoCommand,
		newSimulateCommand,
		newMutateCommand,
	} {
		root.AddCommand(newCommand())
	}
	return root
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "maskstore-harness:", err)
		os.Exit(1)
	}
}
