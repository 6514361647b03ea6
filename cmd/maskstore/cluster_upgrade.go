package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/admin/upgrade"
)

func newClusterFinishUpgradeCommand() *cobra.Command {
	return addAdministration(&cobra.Command{
		Use:   "finish-upgrade",
		Short: "Activate the current write protocol in an upgraded cluster",
		Long: `Switch the cluster to the write protocol of release 0.5.0 and later. This cannot be undone.

Until then, this release serves only reads of a cluster that release 0.4.0 or an earlier one has created.
The command changes nothing unless a write quorum of every group runs release 0.5.0 or a later one.
After an interruption, run the command again.`,
		Example: "  maskstore cluster finish-upgrade --config admin.toml",
		Args:    cobra.NoArgs,
	}, runFinishUpgrade)
}

func runFinishUpgrade(a *administration, _ []string) error {
	authority, unlock, err := a.lockChanges()
	if err != nil {
		return err
	}
	defer unlock() //nolint:errcheck // The process ends, which releases the lock too.
	a.refreshMap()
	if !a.Store().Map().UsesBallots() {
		if err := a.checkUpgrade(); err != nil {
			return fmt.Errorf("the upgrade stays unfinished: %w", err)
		}
	}
	isNew, err := upgrade.ActivateBallots(a, authority.Key(), time.Now())
	if err != nil {
		return fmt.Errorf("stopped in epoch %d; run the command again: %w", a.Store().Map().Epoch, err)
	}
	if !isNew {
		fmt.Fprintln(a.command.OutOrStdout(), "The upgrade was finished before.")
	}
	a.sendMapToAgents()
	return waitUntilServing(a.command, serviceTimeout)
}

func (a *administration) checkUpgrade() error {
	report, err := collectStatus(a.command, statusTimeout)
	if err != nil {
		return err
	}
	return upgrade.CheckCluster(a.Store().Map(), report)
}

func newClusterDeleteRegistersCommand() *cobra.Command {
	var minAge time.Duration
	command := addAdministration(&cobra.Command{
		Use:   "delete-registers",
		Short: "Delete the obsolete auxiliary registers of an upgraded cluster",
		Long: `Delete the auxiliary registers in which release 0.4.0 decided its conditional writes. No record changes.

Until then, every write with a request ID also reads those registers, to recognize the repetition of
a request from before "cluster finish-upgrade". First finish every import that was interrupted
before that command. After an interruption, run this command again.`,
		Example: "  maskstore cluster delete-registers --config admin.toml",
		Args:    cobra.NoArgs,
	}, func(a *administration, _ []string) error {
		authority, err := a.configuration.LoadAuthority()
		if err != nil {
			return err
		}
		isNew, err := upgrade.DeleteRegisters(a, authority.Key(), time.Now().Add(-minAge))
		if err != nil {
			return err
		}
		if !isNew {
			fmt.Fprintln(a.command.OutOrStdout(), "The cluster has no auxiliary registers.")
		}
		a.sendMapToAgents()
		return waitUntilServing(a.command, serviceTimeout)
	})
	command.Flags().DurationVar(&minAge, "min-age", upgrade.DefaultMinRegisterAge,
		`refuse until this long after "cluster finish-upgrade"; it must exceed the time for which any client repeats a request`)
	return command
}
