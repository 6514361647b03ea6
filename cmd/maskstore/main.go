// Command maskstore is the record store's client, its daemons and its administration tool.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/buildinfo"
)

func main() { os.Exit(runRootCommand()) }

// runRootCommand returns the exit code.
func runRootCommand() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	command, err := newRootCommand().ExecuteContextC(ctx)
	defer flushDaemonLog(command)
	if err == nil {
		return 0
	}
	command.PrintErrf("%s: %v\n", command.CommandPath(), err)
	if isUsageError(err) {
		command.PrintErrf("Run '%s --help' for usage.\n", command.CommandPath())
	}
	return getExitCode(err)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "maskstore",
		Short:         "A record store whose answers stay correct when storage servers lie",
		Version:       buildinfo.GetVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	addCommandGroup(root, "Records", []*cobra.Command{
		newGetCommand(),

		newPutCommand(),
		newPatchCommand(),

		newDeleteCommand(),

		newInspectCommand(),
	})
	addCommandGroup(root, "Daemons", []*cobra.Command{
		newDevCommand(),

		newServerCommand(),

		newRepairCommand(),

		newGatewayCommand(),
	})
	addCommandGroup(root, "Administration", []*cobra.Command{
		newInitCommand(),
		newBundleCommand(),

		newStatusCommand(),

		newCertCommand(),

		newKeyCommand(),

		newClusterCommand(),

		newSettleCommand(),
		newRecoverCommand(),
	})
	addCommandGroup(root, "Bulk data", []*cobra.Command{
		newImportCommand(),
		newExportCommand(),
		newRestoreCommand(),
	})
	markRunErrors(root)
	return root
}

func addCommandGroup(root *cobra.Command, title string, commands []*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}
