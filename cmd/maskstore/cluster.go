package main

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/admin/inventory"
	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/admin/provision"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/repair/daemon"
	"pickett.example/maskstore/internal/repair/remote"
)

func newClusterCommand() *cobra.Command {
	command := &cobra.Command{Use: "cluster", Short: "Activate a new cluster, and add, remove, replace or quarantine servers and sites"}
	command.AddCommand(newClusterActivateCommand(), newClusterInventoryCommand(), newClusterPlanCommand(),
		newClusterApplyCommand(), newClusterQuarantineCommand(), newClusterReconcileCommand(),
		newClusterFinishUpgradeCommand())
	return command
}

func newClusterInventoryCommand() *cobra.Command {
	return addAdministration(&cobra.Command{
		Use:     "inventory",
		Short:   "Print the current servers as an inventory",
		Example: "  maskstore cluster inventory --config admin.toml > inventory.csv",
		Args:    cobra.NoArgs,
	}, func(a *administration, _ []string) error {
		issuer, err := provision.OpenIssuer(a.configuration)
		if err != nil {
			return err
		}
		// Applying the inventory of an old map would remove the servers that were added since.
		if err := issuer.ConfirmState(a.command.Context()); err != nil {
			return err
		}
		return inventory.Write(a.command.OutOrStdout(), issuer.Map().Membership().ListTargetServers())
	})
}

func newClusterPlanCommand() *cobra.Command {
	command := addAdministration(&cobra.Command{
		Use:     "plan --inventory FILE",
		Short:   "Show the epochs and copies that an inventory needs, and what the loss of each region or owner would cost",
		Example: "  maskstore cluster plan --config admin.toml --inventory inventory.csv",
		Args:    cobra.NoArgs,
	}, func(a *administration, _ []string) error {
		target, err := a.loadInventory()
		if err != nil {
			return err
		}
		a.refreshMap()
		plan, _, err := a.planChange(target)
		if err != nil {
			return err
		}
		return printReport(a.command, plan, func() error { return plan.writeText(a.command.OutOrStdout()) })
	})
	addInventoryFlag(command, true)
	addJSONFlag(command)
	return command
}

func newClusterApplyCommand() *cobra.Command {
	var stoppedIDs []string
	command := addAdministration(&cobra.Command{
		Use:   "apply --inventory FILE",
		Short: "Change the cluster's servers to those of an inventory",
		Long: `Change the cluster's servers to those of an inventory, while it serves clients.

The inventory lists every server that the cluster should have. Start the new servers first,
and keep the removed ones running until the command ends. A repair agent must be running.
A site that loses its last server is revoked permanently, with its workstations, unless --keep-clients names it.
After an interruption, run the command again.`,
		Example: "  maskstore cluster apply --config admin.toml --inventory inventory.csv",
		Args:    cobra.NoArgs,
	}, func(a *administration, _ []string) error {
		target, err := a.loadInventory()
		if err != nil {
			return err
		}
		if err := a.applyChange(stoppedIDs, false, func() ([]cluster.Server, error) { return target, nil }); err != nil {
			return err
		}
		return a.choiceErr
	})
	command.Flags().StringSliceVar(&stoppedIDs, "stopped", nil,
		"`IDS` of servers whose hosts are permanently off: revoked ones, and the former hosts of those that moved without their data")
	addInventoryFlag(command, true)
	return command
}

func newClusterQuarantineCommand() *cobra.Command {
	command := addAdministration(&cobra.Command{
		Use:   "quarantine SITE",
		Short: "Revoke a site's certificates and re-replicate its records",
		Long: `Revoke every server and client certificate of a site, remove its servers, and
re-replicate its records from the other sites. The site need not cooperate.
Its name is never certified again.

If too few sites would remain, pass an inventory that adds one.
After an interruption, run the command again.`,
		Example: `  maskstore cluster quarantine --config admin.toml "Mercy General"`,
		Args:    cobra.ExactArgs(1),
	}, func(a *administration, arguments []string) error {
		err := runQuarantine(a, arguments)
		return errors.Join(err, a.choiceErr)
	})
	addInventoryFlag(command, false)
	addTimeoutFlag(command, defaultTimeout)
	command.Flag("timeout").Usage += " to confirm the revocation"
	return command
}

func runQuarantine(a *administration, arguments []string) error {
	servers, err := a.loadInventory()
	if err != nil {
		return err
	}
	issuer, err := provision.OpenIssuer(a.configuration)
	if err != nil {
		return err
	}
	site := arguments[0]
	// The revocation does not wait for the lock, so a running change cannot delay it.
	report, err := issuer.Revoke(a.command.Context(), provision.Selection{Sites: []string{site}}, getTimeout(a.command))
	if err != nil {
		return err
	}
	if err := printRevocationReport(a.command.OutOrStdout(), report); err != nil {
		return err
	}
	err = a.applyChange(nil, true, func() ([]cluster.Server, error) {
		if servers == nil {
			// The servers of an old map would undo the changes since.
			if err := membership.ConfirmMap(a); err != nil {
				return nil, err
			}
			servers = a.Store().Map().Membership().ListTargetServers()
		}
		return slices.DeleteFunc(slices.Clone(servers), func(server cluster.Server) bool {
			return pki.GetSiteKey(server.Site) == pki.GetSiteKey(site)
		}), nil
	})
	if err != nil {
		return fmt.Errorf("the revocation of site %q is signed, but its records are not re-replicated yet: %w", site, err)
	}
	ctx, cancel := newTimeoutContext(a.command)
	defer cancel()
	if err := issuer.ConfirmRevocations(ctx); err != nil {
		return fmt.Errorf("the revocation of site %q is incomplete; run the command again: %w", site, err)
	}
	return checkSiteCoverage(report)
}

// administration is the state of settle or of a cluster subcommand. Its methods run in a task of the connection.
type administration struct {
	*daemon.Connection
	command       *cobra.Command
	configuration config.Client
	// choiceErr names the removed sites whose clients applyChange has left without a decision, or could not keep.
	choiceErr error
}

// addAdministration makes command connect with admin.toml and call run.
func addAdministration(command *cobra.Command, run func(a *administration, arguments []string) error) *cobra.Command {
	addConfigFlag(command, "admin.toml")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		configuration, err := loadConfig(command, config.LoadClient)
		if err != nil {
			return err
		}
		connection, err := daemon.Connect(command.Context(), configuration.Host, nil)
		if err != nil {
			return err
		}
		defer connection.Close()
		connection.RunTask(func() {
			err = run(&administration{Connection: connection, command: command, configuration: configuration}, arguments)
		})
		return err
	}
	return command
}

func addInventoryFlag(command *cobra.Command, isRequired bool) {
	command.Flags().String("inventory", "", "CSV `FILE` with the id, site and address of every server that the cluster should have")
	cobra.CheckErr(command.MarkFlagFilename("inventory", "csv"))
	command.Flags().StringArray("keep-clients", nil, "do not revoke this `SITE` although the inventory removes its last server; repeatable")
	if isRequired {
		requireFlags(command, "inventory")
	}
}

// loadInventory returns nil if --inventory is not set.
func (a *administration) loadInventory() ([]cluster.Server, error) {
	flag := a.command.Flag("inventory")
	if !flag.Changed {
		return nil, nil
	}
	entries, err := inventory.Load(flag.Value.String())
	return inventory.GetServers(entries), err
}

// refreshMap installs the latest map that any reachable server has.
func (a *administration) refreshMap() {
	remote.NewCaller(a).ExchangeMaps(a.Store().Map().Servers)
}

// lockChanges loads the signing key and takes the membership lock.
func (a *administration) lockChanges() (authority *pki.Authority, unlock func() error, err error) {
	if authority, err = a.configuration.LoadAuthority(); err == nil {
		unlock, err = membership.LockChanges(a.configuration.StateDirectory)
	}
	return authority, unlock, err
}

// applyChange calls getTarget under the lock, with the latest map installed.
// If a removed site needs a choice, only an urgent change starts. The caller returns a.choiceErr after a success.
func (a *administration) applyChange(stoppedIDs []string, isUrgent bool, getTarget func() ([]cluster.Server, error)) error {
	authority, unlock, err := a.lockChanges()
	if err != nil {
		return err
	}
	defer unlock() //nolint:errcheck // The process ends, which releases the lock too.
	if err := a.Store().Reload(); err != nil {
		return err
	}
	a.refreshMap()
	target, err := getTarget()
	if err != nil {
		return err
	}
	plan, issuer, err := a.planChange(target)
	if err != nil {
		return err
	}
	if err := issuer.CheckInventory(target); err != nil {
		return err
	}
	if err := plan.writeText(a.command.OutOrStdout()); err != nil {
		return err
	}
	a.choiceErr = plan.RemovedSites.CheckChoices()
	if a.choiceErr != nil && !isUrgent {
		if err := membership.ConfirmMap(a); errors.Is(err, cluster.ErrFork) { // Its end undoes the removal.
			return err
		}
		return a.choiceErr
	}
	a.choiceErr = errors.Join(a.choiceErr, plan.RemovedSites.CheckKeptClients())
	if err := issuer.SaveSiteRemoval(plan.RemovedSites); err != nil {
		return err
	}
	printer := membership.ProgressPrinter{Output: a.command.ErrOrStderr()}
	options := membership.Options{
		Target: target, SigningKey: authority.Key(), StoppedIDs: stoppedIDs, ReportProgress: printer.Print, SendMapToAgents: a.sendMapToAgents,
		Agents: a.configuration.RepairAgents, PollCopyJob: a.PollCopyJob, StateDirectory: a.configuration.StateDirectory,
		SitesToRevoke: plan.RemovedSites.ListUnfinishedSites(),
	}
	var revokedClients []provision.Certificate
	if len(plan.RemovedSites.ListSitesThatLoseClients()) > 0 {
		options.PrepareClosing = func() (err error) {
			revokedClients, err = issuer.RevokeRemovedClients(a.command.Context(), plan.RemovedSites, defaultTimeout)
			return err
		}
	}
	err = membership.Apply(a, options)
	printer.Close()
	if err != nil && !errors.Is(err, membership.ErrFaultyMembers) {
		return fmt.Errorf("stopped in epoch %d; run the command again to resume: %w", a.Store().Map().Epoch, err)
	}
	if err := errors.Join(err, a.revokeRemovedSites(issuer, plan.RemovedSites, revokedClients)); err != nil {
		return err
	}
	return waitUntilServing(a.command, serviceTimeout)
}

// changePlan is what "cluster plan" prints.
type changePlan struct {
	membership.Plan
	RemovedSites provision.SiteRemoval `json:"removed_sites,omitempty"`
}

func (p changePlan) writeText(output io.Writer) error {
	err := p.WriteText(output)
	p.RemovedSites.WriteText(output)
	return err
}

func (a *administration) planChange(target []cluster.Server) (plan changePlan, issuer *provision.Issuer, err error) {
	if plan.Plan, err = membership.MakePlan(a.Store(), target); err != nil {
		return plan, nil, err
	}
	if issuer, err = provision.OpenIssuer(a.configuration); err != nil {
		return plan, nil, err
	}
	keptSites, err := a.command.Flags().GetStringArray("keep-clients")
	if err == nil {
		plan.RemovedSites, err = issuer.PlanSiteRemoval(target, keptSites)
	}
	return plan, issuer, err
}

func (a *administration) revokeRemovedSites(issuer *provision.Issuer, removal provision.SiteRemoval, revokedClients []provision.Certificate) error {
	sites := removal.ListSitesThatLoseClients()
	if len(sites) == 0 {
		return nil
	}
	report, err := issuer.CompleteSiteRemoval(a.command.Context(), removal, defaultTimeout)
	if err != nil {
		return fmt.Errorf("the revocation of the removed sites %q is incomplete; run the command again: %w", sites, err)
	}
	report.Revoked = append(revokedClients, report.Revoked...)
	return errors.Join(printRevocationReport(a.command.OutOrStdout(), report), checkSiteCoverage(report))
}

// sendMapToAgents reports a failure but continues, because an agent normally gets the map from the servers too.
func (a *administration) sendMapToAgents() {
	if err := provision.ExchangeWithAgents(a.command.Context(), a.Credentials, a.Store(), a.configuration.RepairAgents); err != nil {
		a.command.PrintErrf("These repair agents did not receive the map. If one knows no current server address, run the command again once it is reachable.\n%v\n", err)
	}
}
