// Package status asks every server and repair agent for its state, and works out how many
// more failures the cluster tolerates.
package status

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"pickett.example/maskstore/internal/admin/domainloss"
	"pickett.example/maskstore/internal/clinical/commandlock"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
)

// The states of a server.
const (
	StateActive      = "active"
	StateRecovering  = "recovering"
	StateUnreachable = "unreachable"
)

// Report is the state of a cluster. What a server says about itself is not voted on.
type Report struct {
	ClusterID          string `json:"cluster_id"`
	Epoch              uint64 `json:"epoch"`
	Faults             int    `json:"faults"`
	GroupSize          int    `json:"group_size"`
	WriteQuorum        int    `json:"write_quorum"`
	MembershipChanging bool   `json:"membership_changing"`
	// ReplacedServers have the IDs of those whose groups the repair agents move to spares.
	ReplacedServers []string `json:"replaced_servers,omitempty"`
	// BallotEpoch is the epoch in which the cluster switched to ballots, or 0 until its upgrade from 0.4.0 is finished.
	BallotEpoch uint64 `json:"ballot_epoch"`
	// Forked means that a server has shown another signed map of Epoch, or that reconcile has not finished.
	Forked bool `json:"forked"`
	// SuspendedRecords are those that a run of settle has not finished.
	SuspendedRecords []wire.RecordID `json:"suspended_records,omitempty"`
	// SuspendedPartitionCount partitions await a restore.
	SuspendedPartitionCount int `json:"suspended_partition_count,omitempty"`
	// UnfinishedCommand keeps other bulk commands from starting. CommandError says why it is unknown.
	UnfinishedCommand *commandlock.Holder `json:"unfinished_command,omitempty"`
	CommandError      string              `json:"command_error,omitempty"`

	Sites        []Site   `json:"sites"`
	Servers      []Server `json:"servers"` // parallel to the map's servers
	RepairAgents []Agent  `json:"repair_agents"`
	// Report merges the findings of the agents that answered.
	agent.Report
	ExpiringCertificates []Certificate `json:"expiring_certificates"`

	Tolerance
	// Domains says what the loss of each region or owner would cost, on top of the present failures.
	Domains   *domainloss.Report `json:"domains,omitempty"`
	StopCheck *StopCheck         `json:"stop_check,omitempty"`

	clusterMap   *cluster.Map
	selectedSite *Site // see SelectSite
}

// CountReachableServers returns the number of servers that have exchanged their map and revocation list with this host.
func (r *Report) CountReachableServers() (count int) {
	for _, server := range r.Servers {
		if server.State != StateUnreachable {
			count++
		}
	}
	return count
}

// Server is one server's state.
type Server struct {
	ID                string    `json:"id"`
	Site              string    `json:"site"`
	State             string    `json:"state"`
	Address           string    `json:"address"`
	Release           string    `json:"release,omitempty"` // empty if it is unreachable
	Detail            string    `json:"detail,omitempty"`  // why it is not active
	RecordCount       uint64    `json:"record_count"`
	StoredBytes       uint64    `json:"stored_bytes"`
	UndecidedCount    uint32    `json:"undecided_count"`
	CertificateExpiry time.Time `json:"certificate_expiry,omitzero"`

	accusations         []wire.Accusation // that the server relays
	hasForkedMap        bool
	isDiskFull          bool
	hasUnreadableData   bool
	needsCatchUp        bool // some of its partitions are not active
	servesAllPartitions bool // although perhaps not all of their records
}

// Agent says whether a repair agent answered.
type Agent struct {
	ID        string `json:"id"`
	Site      string `json:"site,omitempty"`
	Address   string `json:"address"`
	Release   string `json:"release,omitempty"` // empty if it is unreachable, and before release 0.5.0
	Reachable bool   `json:"reachable"`
	Detail    string `json:"detail,omitempty"`
	// MissedServers answered the caller but not this agent, which therefore cannot activate them.
	MissedServers []string `json:"missed_servers,omitempty"`
	// ArchiveError says why its archive may lack versions or values. The agent repairs nonetheless.
	ArchiveError string `json:"archive_error,omitempty"`
	// OldDisks are the servers that were activated on old disks before the agent learned their later positions.
	OldDisks []string `json:"old_disks,omitempty"`
	// UnorderedDisks are the servers that the agent does not activate, because their directories may have been replaced.
	UnorderedDisks []string `json:"unordered_disks,omitempty"`
}

// Certificate is a certificate that expires within pki.ExpiryWarningPeriod.
type Certificate struct {
	ID     string    `json:"id"`
	Expiry time.Time `json:"expiry"`
}

// Err returns nil if the cluster serves every record and a restarted server would return to service.
// After CheckStop, it returns nil if the stop is safe.
func (r *Report) Err() error {
	inactiveCount := len(r.Servers) - r.countServers(StateActive)
	switch {
	case !r.clusterMap.IsActivated():
		return cluster.ErrNotActivated
	case r.Forked:
		return cluster.ErrFork
	case r.selectedSite != nil:
		return r.selectedSite.requireActiveServers()
	case r.StopCheck != nil && r.StopCheck.Safe:
		return nil
	case r.StopCheck != nil:
		return errors.New("the stop is not safe: " + r.StopCheck.Reason)
	case len(r.SuspendedRecords) > 0:
		return fmt.Errorf(`%d records are suspended; unless "maskstore settle" is still running, run it again on each`, len(r.SuspendedRecords))
	case len(r.Undecided) > 0 && len(r.listUnreadableIDs()) > 0:
		return fmt.Errorf(`%s records are undecided; repair the read errors of %s, start every server, and run "maskstore settle" on the records that remain`,
			r.formatUndecidedCount(), strings.Join(r.listUnreadableIDs(), ", "))
	case len(r.Undecided) > 0:
		return fmt.Errorf(`%s records are undecided; start every server, and run "maskstore settle" on those that remain`, r.formatUndecidedCount())
	case r.SuspendedPartitionCount > 0:
		return fmt.Errorf("%d partitions are suspended: %w", r.SuspendedPartitionCount, cluster.ErrAwaitsRestore)
	case slices.ContainsFunc(r.Servers, func(server Server) bool { return server.isDiskFull }):
		return fmt.Errorf("%d of %d servers are not active; free or add space on those whose disk is full", inactiveCount, len(r.Servers))
	case inactiveCount > 0:
		return fmt.Errorf("%d of %d servers are not active", inactiveCount, len(r.Servers))
	case r.BelowQuorumCount > 0:
		return fmt.Errorf("%d partitions lack a write quorum of servers that are not suspects", r.BelowQuorumCount)
	}
	return errors.Join(r.checkOldDisks(), r.checkAgents(r.RepairAgents, r.Servers), r.checkArchives())
}

func (r *Report) checkOldDisks() error {
	for _, agent := range r.RepairAgents {
		if len(agent.OldDisks) > 0 {
			return fmt.Errorf(`servers were activated on old disks, so acknowledged writes may be lost; check the records, `+
				`and then delete "old-disks" in the state directory of repair agent %s`, agent.ID)
		}
	}
	return nil
}

func (r *Report) checkArchives() error {
	for _, agent := range r.RepairAgents {
		if agent.ArchiveError != "" {
			return fmt.Errorf("the archive of repair agent %s is failing", agent.ID)
		}
	}
	return nil
}

func (r *Report) countServers(state string) (count int) {
	for _, server := range r.Servers {
		if server.State == state {
			count++
		}
	}
	return count
}

func (r *Report) listUnreadableIDs() (ids []string) {
	for _, server := range r.Servers {
		if server.hasUnreadableData {
			ids = append(ids, server.ID)
		}
	}
	return ids
}
