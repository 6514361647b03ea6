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
Above 30 rows, the text sums up the active sites and omits the active servers.

It exits with 0 only if all servers are active, no record is undecided, nothing is suspended, no
agent reports active old disks, no archive fails, and a repair agent reaches every server and enough
members of its groups to catch it up. Suspects change the exit code only if a group has no write
quorum without them.

With --can-stop or --can-stop-site, it exits with 0 only if every affected group would keep a write
quorum and a repair agent could activate the servers again. It stops nothing. With --site, it exits
with 0 if all servers of that site are active.

The fields of --json:
  sites
      name, active_count, recovering_count, unreachable_count, record_count, releases.
  servers
      id, site, state (active, recovering or unreachable), detail, release, record_count,
      stored_bytes. A server reports these itself.
  tolerated_failure_count
      The weakest group's healthy members minus the write quorum. A member is healthy if it is
      active and not a suspect. A recovering server counts as failed in all its groups, also where
      it serves, so during a catch-up or a membership change this is the worst case.
  partitions_below_quorum
      Partitions with fewer healthy members than the write quorum.
  suspects
      Servers that sent a repair agent a reply which no correct server sends.
  lagging
      Servers that stay behind although they are being repaired. That is no proof of forgery.
  backlog
      By server ID, the estimated number of records that an active server has missed, and that
      anti-entropy is copying. It covers the partitions of the listed agents that answer. Answers
      are correct meanwhile, so it does not change the exit code.
  suspended_records
      Records that a run of settle has not finished; absent if there are none.
  unfinished_command, command_error
      The kind, source, host and started_at of an unfinished bulk command, or why it is unknown.
      Neither changes the exit code.
  suspended_partition_count
      Partitions that await a restore; absent if there are none.
  undecided
      Records on which some server abstains.
  repair_agents
      Whether each agent answered, the missed_servers that it does not reach, and the
      unordered_disks that it does not activate. If none answered, suspects, lagging and undecided
      can be empty only because they are unknown.
  forked
      A server has shown another map of this epoch.
  expiring_certificates
      The caller's and the servers' certificates that expire within 30 days.
  stop_check
      With --can-stop: servers, safe, reason, and the two tolerance fields for their groups.`,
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
