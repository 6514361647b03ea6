// Command maskstore is the record store's client, its daemons and its administration tool.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/util/buildinfo"
)

func main() { os.Exit(runRootCommand()) }

// checkedWriter keeps the first error of output, so that a command need not check each line that it prints.
type checkedWriter struct {
	output   io.Writer
	firstErr error
}

func (w *checkedWriter) Write(data []byte) (int, error) {
	count, err := w.output.Write(data)
	w.firstErr = cmp.Or(w.firstErr, err)
	return count, err
}

// runRootCommand returns the exit code.
func runRootCommand() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	root, output := newRootCommand(), &checkedWriter{output: os.Stdout}
	root.SetOut(output)
	command, err := root.ExecuteContextC(ctx)
	defer flushDaemonLog(command)
	if err == nil && output.firstErr != nil {
		err = runError{fmt.Errorf("the command finished, but its output is incomplete: %w", output.firstErr)}
	}
	if err == nil {
		return 0
	}
	if isUsageError(err) {
		err = errors.Join(err, clearVersionFiles(os.Args[1:]))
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

		newListCommand(),
		newWatchCommand(),
		newHistoryCommand(),
		newFeedCommand(),

		newInspectCommand(),
	})
	addCommandGroup(root, "Investigations", []*cobra.Command{newAuditCommand(), newChangesCommand(), newRevertCommand()})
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
		newFleetCommand(),

		newTokenCommand(),

		newClusterCommand(),

		newSettleCommand(),
		newRecoverCommand(),
	})
	addCommandGroup(root, "Bulk data", []*cobra.Command{
		newImportCommand(),
		newExportCommand(),
		newRestoreCommand(),
		newAbandonCommand(),
		newEraseCommand(),
		newCloseChartCommand(),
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
