package status

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	maxListedRecordCount = 20
	// A backlog below minListedBacklog records may consist of writes that were in progress.
	minListedBacklog = 100
)

// WriteText prints the sites and the servers as tables, and then the findings.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	r.writeSites(table)
	r.writeServers(table)
	fmt.Fprintf(table, "\nCluster %s, epoch %d: b=%d, groups of %d, write quorum %d.\n", r.ClusterID, r.Epoch, r.Faults, r.GroupSize, r.WriteQuorum)
	if r.BallotEpoch == 0 {
		fmt.Fprintln(table, `The cluster refuses all writes until you run "maskstore cluster finish-upgrade".`)
	} else {
		fmt.Fprintf(table, "Write protocol: ballots, since epoch %d.\n", r.BallotEpoch)
	}
	if r.BallotEpoch != 0 && !r.clusterMap.RequiresRelease8() {
		fmt.Fprintln(table, `The upgrade is unfinished. Once every host runs this release, run "maskstore cluster finish-upgrade".`)
	}
	if r.MembershipChanging {
		fmt.Fprintln(table, "A membership change is in progress.")
	}
	for _, id := range r.ReplacedServers {
		fmt.Fprintf(table, "Spares replace %s, which is still in %d groups.\n", id, len(r.clusterMap.GetPartitionsOf(id)))
	}
	fmt.Fprintf(table, "Servers: %d active, %d recovering, %d unreachable.\n",
		r.countServers(StateActive), r.countServers(StateRecovering), r.countServers(StateUnreachable))
	fmt.Fprintf(table, "Tolerance: %v.\n", r.Tolerance)
	if r.countServers(StateRecovering) > 0 {
		fmt.Fprintln(table, "That is the worst case: a recovering server counts as failed in all its groups, although it serves its active partitions.")
		if r.mayNeedRecovery() {
			fmt.Fprintln(table, `If servers stay recovering although all of them and a repair agent run, see "maskstore recover --dry-run".`)
		}
	}
	if err := r.Domains.WriteText(table); err != nil {
		return err
	}
	r.writeBacklog(table)
	r.writeFindings(table)
	r.writeUnfinishedCommand(table)
	for _, certificate := range r.ExpiringCertificates {
		fmt.Fprintf(table, "Certificate of %s expires on %s.\n", certificate.ID, certificate.Expiry.Format(time.DateOnly))
	}
	if check := r.StopCheck; check != nil && check.Safe {
		fmt.Fprintf(table, "Stopping %s is safe: then %v.\n", strings.Join(check.Servers, ", "), check.Tolerance)
	} else if check != nil {
		fmt.Fprintf(table, "Stopping %s is NOT safe: %s.\n", strings.Join(check.Servers, ", "), check.Reason)
	}
	return table.Flush()
}

// WriteCompletion prints the last lines of a command that has changed the map.
func (r *Report) WriteCompletion(output io.Writer) error {
	text := fmt.Sprintf("Done: epoch %d has %d servers at %d sites.\n", r.Epoch, len(r.Servers), len(r.clusterMap.GetSites()))
	if err := r.Err(); err != nil {
		text += fmt.Sprintf("Every group has a write quorum, but %v.\n", err)
	}
	_, err := io.WriteString(output, text)
	return err
}

func (t Tolerance) String() string {
	switch {
	case t.BelowQuorumCount > 0:
		return fmt.Sprintf("%d partitions lack a write quorum, and the weakest group is short by %d", t.BelowQuorumCount, -t.ToleratedFailureCount)
	case t.ToleratedFailureCount == 1:
		return "the weakest group tolerates 1 more failure"
	}
	return fmt.Sprintf("the weakest group tolerates %d more failures", t.ToleratedFailureCount)
}

func (r *Report) writeBacklog(output io.Writer) {
	for _, server := range r.Servers {
		if count := r.Backlog[server.ID]; count >= minListedBacklog {
			fmt.Fprintf(output, "Repair backlog: %s at %s lacks about %d records, which the agents are copying.\n", server.ID, server.Site, count)
		}
	}
}

func (r *Report) writeFindings(output io.Writer) {
	hasAnswer := false
	for _, agent := range r.RepairAgents {
		hasAnswer = hasAnswer || agent.Reachable
		if !agent.Reachable {
			fmt.Fprintf(output, "Repair agent %s is unreachable: %s\n", agent.ID, agent.Detail)
		} else if len(agent.MissedServers) > 0 {
			fmt.Fprintf(output, "Repair agent %s does not reach %s.\n", agent.ID, strings.Join(agent.MissedServers, ", "))
		}
		if len(agent.OldDisks) > 0 {
			fmt.Fprintf(output, "Repair agent %s has found that %s were activated on old disks.\n", agent.ID, strings.Join(agent.OldDisks, ", "))
		}
		if len(agent.UnorderedDisks) > 0 {
			fmt.Fprintf(output, "Repair agent %s cannot tell whether %s run on disks that have been replaced. "+
				"If none runs on a snapshot or an earlier volume, set accept_unordered_disks = true in that agent's repair.toml, and restart it.\n",
				agent.ID, strings.Join(agent.UnorderedDisks, ", "))
		}
		if agent.ArchiveError != "" {
			fmt.Fprintf(output, "Repair agent %s reports %s\n", agent.ID, agent.ArchiveError)
		}
	}
	if !hasAnswer {
		fmt.Fprintf(output, "Suspects: unknown, because none of the %d configured repair agents answered.\n", len(r.RepairAgents))
	} else if len(r.Suspects) == 0 {
		fmt.Fprintln(output, "Suspects: none.")
	}
	for _, s := range r.Suspects {
		fmt.Fprintf(output, "Suspect: %s at %s (digest mismatches %d, false commits %d, malformed replies %d).\n",
			s.ID, s.Site, s.DigestMismatches, s.FalseCommits, s.MalformedReplies)
	}
	for _, s := range r.Lagging {
		fmt.Fprintf(output, "Lagging: %s at %s stayed behind in %d checks. That is no proof of forgery.\n", s.ID, s.Site, s.LagCount)
	}
	for _, record := range r.Undecided[:min(len(r.Undecided), maxListedRecordCount)] {
		fmt.Fprintf(output, "Undecided record or auxiliary register: %s on %s.\n", record.Record, strings.Join(record.Servers, ", "))
	}
	if r.getHighestUndecidedCount() > wire.MaxListEntryCount {
		fmt.Fprintf(output, "The servers report %s undecided records; --json lists %d, and others once those are settled.\n", r.formatUndecidedCount(), len(r.Undecided))
	} else if len(r.Undecided) > maxListedRecordCount {
		fmt.Fprintf(output, "%d records are undecided; --json lists them all.\n", len(r.Undecided))
	}
	if r.SuspendedPartitionCount > 0 {
		fmt.Fprintf(output, "Suspended partitions: %d, which await a restore.\n", r.SuspendedPartitionCount)
	}
	for _, record := range r.SuspendedRecords {
		fmt.Fprintf(output, "Suspended record: %s.\n", record)
	}
}

// getHighestUndecidedCount returns that of any one server, which lists only wire.MaxListEntryCount of them.
func (r *Report) getHighestUndecidedCount() (count int) {
	for _, server := range r.Servers {
		count = max(count, int(server.UndecidedCount))
	}
	return count
}

func (r *Report) formatUndecidedCount() string {
	if count := r.getHighestUndecidedCount(); count > wire.MaxListEntryCount {
		return fmt.Sprint("at least ", max(count, len(r.Undecided)))
	}
	return fmt.Sprint(len(r.Undecided))
}
