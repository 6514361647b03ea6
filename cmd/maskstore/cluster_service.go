package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/admin/provision"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/util/clock"
)

const (
	// serviceTimeout covers the catch-up of a whole cluster that has restarted with its data.
	serviceTimeout      = 30 * time.Second
	servicePollInterval = 500 * time.Millisecond
)

func newClusterActivateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "activate",
		Short: "Put a new cluster into service",
		Long: `Put a new cluster into service, once every server and repair agent from "init" is running.

The command may be interrupted and repeated. If this directory, a server or a repair agent
shows that the cluster was activated before, it declares no server complete.
A second activation therefore succeeds only if all of them were reset to their files from "init".
A client that has used the first activation then refuses the cluster.`,
		Example: "  maskstore cluster activate --config cluster/admin.toml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			issuer, err := openIssuer(command)
			if err != nil {
				return err
			}
			ctx, cancel := newTimeoutContext(command)
			defer cancel()
			if isNew, err := issuer.Activate(ctx); err != nil {
				return err
			} else if !isNew {
				fmt.Fprintln(command.OutOrStdout(), "The cluster was activated before.")
			}
			return waitUntilServing(command, getTimeout(command))
		},
	}
	addConfigFlag(command, provision.AdminConfigFileName)
	addTimeoutFlag(command, serviceTimeout)
	return command
}

func newClusterReconcileCommand() *cobra.Command {
	command := addAdministration(&cobra.Command{
		Use:   "reconcile",
		Short: "End a fork of the map, or a stalled vote on it",
		Long: `End a fork, in which two maps have one epoch, or a stalled vote on the next map.

First stop every command in other copies of the administrator's directory. After a fork the new map has
the servers from before that epoch, so apply the intended inventory again. Every server then catches up,
and the cluster answers nothing for a few seconds. Without a fork or a stalled vote, nothing changes.`,
		Args: cobra.NoArgs,
	}, runReconcile)
	command.Flags().String("inventory", "", "also ask the new servers in this CSV `FILE` for their maps")
	command.Flags().String("other-secrets", "", "add the value keys in the other copy's secrets `FILE` to this copy's")
	command.Flags().String("newer-key", "", "the `ID` of the newest active value key, if both copies have added keys")
	return command
}

// addOtherValueKeys does nothing if --other-secrets is not set.
func (a *administration) addOtherValueKeys() error {
	flag := a.command.Flag("other-secrets")
	if !flag.Changed {
		return nil
	}
	var newerID envelope.KeyID
	if newer := a.command.Flag("newer-key"); newer.Changed {
		if err := newerID.UnmarshalText([]byte(newer.Value.String())); err != nil {
			return newUsageError("--newer-key %q: %w", newer.Value, err)
		}
	}
	other, err := envelope.LoadSecrets(flag.Value.String())
	if err != nil {
		return err
	}
	err = envelope.UpdateSecrets(a.configuration.SecretsFile, func(own *envelope.Secrets) error { return own.MergeForkedValueKeys(other, newerID) })
	if err != nil {
		return fmt.Errorf("add the value keys of %s: %w", flag.Value, err)
	}
	return nil
}

func runReconcile(a *administration, _ []string) error {
	authority, unlock, err := a.lockChanges()
	if err != nil {
		return err
	}
	defer unlock() //nolint:errcheck // The process ends, which releases the lock too.
	target, err := a.loadInventory()
	if err != nil {
		return err
	}
	if err := a.addOtherValueKeys(); err != nil {
		return err
	}
	secrets, err := envelope.LoadSecrets(a.configuration.SecretsFile)
	if err != nil {
		return err
	}
	wasForked, err := membership.Reconcile(a, authority.Key(), func(keyIDs ...[]byte) ([]byte, error) {
		newest, err := provision.SelectNewestKey(secrets, keyIDs...)
		if err != nil {
			return nil, fmt.Errorf("%w, or pass the other copy's file with --other-secrets", err)
		}
		return newest[:], nil
	}, target...)
	if err != nil {
		return err
	}
	if !wasForked {
		fmt.Fprintln(a.command.OutOrStdout(), "No server has another map of this epoch, and no vote is stalled.")
	}
	a.sendMapToAgents()
	return waitUntilServing(a.command, serviceTimeout)
}

// waitUntilServing reports success once every group has a write quorum of active members.
func waitUntilServing(command *cobra.Command, timeout time.Duration) error {
	for deadline := time.Now().Add(timeout); ; {
		report, err := collectStatus(command, statusTimeout)
		if err != nil {
			return err
		}
		unservedCount := report.CountUnservedPartitions()
		if unservedCount == 0 {
			return report.WriteCompletion(command.OutOrStdout())
		}
		if time.Now().After(deadline) || !clock.Sleep(command.Context(), servicePollInterval) {
			return fmt.Errorf(`%w: epoch %d is in effect, but %d partitions lack a write quorum of active servers; "maskstore status" shows why`,
				maskstore.ErrUnavailable, report.Epoch, unservedCount)
		}
	}
}
