package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/admin/status"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/repair/agent"
	"pickett.example/maskstore/internal/repair/daemon"
)

const statusTimeout = 5 * time.Second

func newStatusCommand() *cobra.Command {
	var stoppedServers, stoppedSites []string
	var selectedSite string
	command := &cobra.Command{
		Use:   "status",
		Short: "Show each site's state, the suspects and the remaining fault tolerance",
		Long: `Show the state of the sites and servers, the servers that the repair agents suspect, undecided records,
certificates that expire within 30 days, and how many more failures the weakest group tolerates.

It exits with 0 only if all servers are active, no record is undecided, no archive fails, and a
repair agent reaches every server. With --can-stop or --can-stop-site, it exits with 0 only if every
affected group would keep a write quorum and a repair agent could activate the servers again. It
stops nothing. With --site, it exits with 0 if all servers of that site are active.`,
		Example: "  maskstore status\n  maskstore status --can-stop s3 --can-stop-site site-7",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			session, err := openSession(command)
			if err != nil {
				return err
			}
			defer session.coordinator.Close()
			report := session.collectStatus(command, getTimeout(command))
			session.readUnfinishedCommand(command, report)
			if len(stoppedServers)+len(stoppedSites) > 0 {
				if err := report.CheckStop(stoppedServers, stoppedSites); err != nil {
					return usageError{err}
				}
			}
			if command.Flag("site").Changed {
				if err := report.SelectSite(selectedSite); err != nil {
					return usageError{err}
				}
			}
			if err := printReport(command, report, func() error { return report.WriteText(command.OutOrStdout()) }); err != nil {
				return err
			}
			return report.Err()
		},
	}
	addConfigFlag(command, "client.toml")
	addTimeoutFlag(command, statusTimeout)
	addJSONFlag(command)
	command.Flags().StringSliceVar(&stoppedServers, "can-stop", nil, "check whether stopping the server with this `ID` is safe (repeatable)")
	command.Flags().StringArrayVar(&stoppedSites, "can-stop-site", nil, "check whether stopping all servers of this `SITE` is safe (repeatable)")
	command.Flags().StringVar(&selectedSite, "site", "", "list the servers of this `SITE`, and fail only if one of them is not active")
	command.MarkFlagsMutuallyExclusive("site", "can-stop")
	command.MarkFlagsMutuallyExclusive("site", "can-stop-site")
	return command
}

func collectStatus(command *cobra.Command, timeout time.Duration) (*status.Report, error) {
	session, err := openSession(command)
	if err != nil {
		return nil, err
	}
	defer session.coordinator.Close()
	return session.collectStatus(command, timeout), nil
}

func (s session) readUnfinishedCommand(command *cobra.Command, report *status.Report) {
	keyring, err := s.config.LoadKeyring(s.store.Map())
	if err != nil {
		report.CommandError = err.Error()
		return
	}
	ctx, cancel := context.WithTimeout(command.Context(), getTimeout(command))
	defer cancel()
	report.ReadUnfinishedCommand(ctx, records.NewStore(s.coordinator, keyring))
}

func (s session) collectStatus(command *cobra.Command, timeout time.Duration) *status.Report {
	report := status.Collect(command.Context(), status.Options{
		Coordinator: s.coordinator,
		Identity:    s.credentials.Identity(),
		Agents:      s.config.RepairAgents,
		Timeout:     timeout,
		FetchReport: func(ctx context.Context, agent cluster.Server) (agent.Report, error) {
			return daemon.FetchReport(ctx, s.credentials, s.store, agent)
		},
	})
	// The store writes only on a change, and map_file may already have the servers' map.
	if s.store.CheckFiles() != nil && report.CountReachableServers() > report.Faults {
		_ = s.store.Reload() // A read-only state directory must not hide the report.
	}
	return report
}
