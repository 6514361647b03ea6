package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/admin/upgrade"
)

func newClusterFinishUpgradeCommand() *cobra.Command {
	return addAdministration(&cobra.Command{
		Use:     "finish-upgrade",
		Aliases: []string{"delete-registers"},
		Short:   "Switch on the protocol rules of this release in an upgraded cluster",
		Long: `Switch on the protocol rules of this release. This cannot be undone.

First upgrade every host, including gateways and workstations: programs of earlier releases can neither
read nor write afterwards. The command changes nothing while a server or repair agent answers with an
earlier release, or while a group has no write quorum. After an interruption, run the command again.`,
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
	if !a.Store().Map().RequiresRelease8() {
		if err := a.checkUpgrade(); err != nil {
			return fmt.Errorf("the upgrade stays unfinished: %w", err)
		}
	}
	isNew, err := upgrade.Finish(a, authority.Key(), time.Now())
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
	if err := upgrade.CheckCluster(a.Store().Map(), report); err != nil || !a.Store().Map().UsesBallots() {
		return err // Without ballots, no command can write yet.
	}
	return checkConvertedSources(a.command)
}
