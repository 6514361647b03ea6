package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/commandlock"
	"pickett.example/maskstore/internal/pki"
)

func newAbandonCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "abandon",
		Short: "Give up an unfinished bulk command, so that others can run",
		Long: `An unfinished restore, erase, revert, undo, unbind or confirmation keeps other bulk commands from
starting, and "maskstore status" names it. Prefer to run that command again.

Abandon stops it if it still runs, and takes back none of its writes. Its conflicts, an unfinished
erasure and a suspension remain. Abandon also replaces a damaged record of the command. It needs admin.toml.`,
		Example: "  maskstore abandon --config admin.toml",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runAbandon(command) },
	}
	addConfigFlag(command, "admin.toml")
	addTimeoutFlag(command, bulk.DefaultTimeout)
	return command
}

func runAbandon(command *cobra.Command) error {
	options := bulk.Options{Timeout: getTimeout(command)}
	cluster, err := connectBulkCluster(command, options)
	if err != nil {
		return err
	}
	defer cluster.Close()
	if identity := cluster.Identity; identity.Role != pki.RoleAdmin {
		return fmt.Errorf("the certificate of %q has the role %v, expected the administrator's; pass admin.toml", identity.ID, identity.Role)
	}
	holder, isChanged, err := commandlock.Abandon(command.Context(), &bulk.StateStore{Cluster: cluster, Options: options})
	switch output := command.OutOrStdout(); {
	case err != nil:
	case holder != nil:
		fmt.Fprintf(output, "%v is abandoned\n", holder)
	case isChanged:
		fmt.Fprintf(output, "replaced the damaged record %s\n", commandlock.Key)
	default:
		fmt.Fprintln(output, "no command is unfinished")
	}
	return err
}
