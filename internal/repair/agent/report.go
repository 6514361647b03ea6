package agent

import (
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/detection"
	"pickett.example/maskstore/internal/repair/remote"
)

// Report is what an agent knows about misbehaving servers and undecided records.
type Report struct {
	Release   string                    `json:"release,omitempty"` // of the agent
	Suspects  []detection.Suspect       `json:"suspects"`
	Lagging   []detection.LaggingServer `json:"lagging"`
	Undecided []UndecidedRecord         `json:"undecided"`
	// Backlog estimates, by server ID, the records that an active server lacks in the agent's own partitions.
	Backlog map[string]int `json:"backlog,omitempty"`
	// Unreachable holds the IDs of the servers whose last poll failed or showed another map. The agent cannot activate them.
	Unreachable []string `json:"unreachable,omitempty"`
	// Reached holds the IDs of the other servers of the agent's map. It is nil from an agent of an earlier release.
	Reached []string `json:"reached,omitzero"`
	// OldDisks holds the IDs of the servers that were activated on old disks, until the operator dismisses that.
	OldDisks []string `json:"old_disks,omitempty"`
	// UnorderedDisks holds the IDs of the servers whose directory may be an earlier or a later one than the agent has seen.
	UnorderedDisks []string `json:"unordered_disks,omitempty"`
	// ArchiveError says why the agent's archive may lack versions or values.
	ArchiveError string `json:"archive_error,omitempty"`
}

// UndecidedRecord is a record on which Servers say that they abstain.
type UndecidedRecord struct {
	Record  string   `json:"record"` // the record ID, in hexadecimal
	Servers []string `json:"servers"`
}

// Statistics are an agent's counters, and its servers by their state at the last poll.
type Statistics struct {
	CopiedRecordCount       uint64
	ActivatedPartitionCount uint64
	RemovedVersionCount     uint64
	AgentCount              int // in this agent's roster
	ActiveServerCount       int
	RecoveringServerCount   int
	UnreachableServerCount  int
}

// GetReport returns the agent's findings on the servers of the current map. It runs in a task.
func (a *Agent) GetReport() Report {
	report := Report{Suspects: a.detector.ListSuspects(), Lagging: a.detector.ListLaggingServers(), Undecided: []UndecidedRecord{}}
	report.Backlog = map[string]int{}
	report.Reached = []string{}
	var records []wire.RecordID
	abstainers := map[wire.RecordID][]string{}
	for _, server := range remote.GetServers(a.env.Store().Map()) {
		watch := a.getWatch(server.ID)
		if watch.status == nil || watch.mapID != a.env.Store().Map().ID() {
			report.Unreachable = append(report.Unreachable, server.ID)
		} else {
			report.Reached = append(report.Reached, server.ID)
		}
		if watch.status == nil {
			if watch.hasUnorderedDisk {
				report.UnorderedDisks = append(report.UnorderedDisks, server.ID)
			}
			continue
		}
		if count := watch.backlog.countRemainingRecords(); count > 0 {
			report.Backlog[server.ID] = count
		}
		for _, record := range watch.status.Undecided {
			if !slices.Contains(abstainers[record], server.ID) {
				records, abstainers[record] = append(records, record), append(abstainers[record], server.ID)
			}
		}
	}
	slices.SortFunc(records, wire.RecordID.Compare)
	for _, record := range slices.Compact(records) {
		report.Undecided = append(report.Undecided, UndecidedRecord{Record: record.String(), Servers: abstainers[record]})
	}
	return report
}

// GetStatistics runs in a task.
func (a *Agent) GetStatistics() Statistics {
	statistics := Statistics{CopiedRecordCount: a.CopiedRecordCount, ActivatedPartitionCount: a.activatedPartitionCount, RemovedVersionCount: a.removedVersionCount}
	statistics.AgentCount = a.roster.CountAgents()
	for _, server := range a.env.Store().Map().Servers {
		switch status := a.getWatch(server.ID).status; {
		case status == nil:
			statistics.UnreachableServerCount++
		case status.RecoveringCount > 0 || status.IncompleteCount > 0:
			statistics.RecoveringServerCount++
		default:
			statistics.ActiveServerCount++
		}
	}
	return statistics
}
