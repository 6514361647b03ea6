package repair

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// A server lags persistently once minLagCount checks, less than lagExpiry apart, have
// found it without a version that it had just acknowledged.
const (
	minLagCount = 3
	lagExpiry   = 5 * time.Minute
)

// Report is what an agent knows about misbehaving servers and undecided records.
type Report struct {
	Suspects  []Suspect         `json:"suspects"`
	Lagging   []LaggingServer   `json:"lagging"`
	Undecided []UndecidedRecord `json:"undecided"`
	// Unreachable holds the IDs of the servers whose last poll failed or showed another map. The agent cannot activate them.
	Unreachable []string `json:"unreachable,omitempty"`
}

// Suspect is a server that sent replies which no correct server sends, counted since the agent started.
type Suspect struct {
	ID               string `json:"id"`
	Site             string `json:"site"`
	DigestMismatches uint64 `json:"digest_mismatches"`
	FalseCommits     uint64 `json:"false_commits"`
	MalformedReplies uint64 `json:"malformed_replies"`
}

// LaggingServer is an active server that stays behind although it is being repaired. That is no proof of forgery.
type LaggingServer struct {
	ID       string `json:"id"`
	Site     string `json:"site"`
	LagCount uint64 `json:"lag_count"`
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
	ActiveServerCount       int
	RecoveringServerCount   int
	UnreachableServerCount  int
}

// evidence is what the agent's own samples have shown about one server.
type evidence struct {
	digestMismatchCount uint64
	falseCommitCount    uint64
	lagCount            uint64
	lastLagAt           time.Duration
}

func (e *evidence) recordLag(now time.Duration) {
	e.lagCount, e.lastLagAt = e.getLagCount(now)+1, now
}

func (e *evidence) getLagCount(now time.Duration) uint64 {
	if now-e.lastLagAt >= lagExpiry {
		return 0
	}
	return e.lagCount
}

func (a *Agent) recordForgery(serverID string, count *uint64, description string) {
	if *count++; *count == 1 {
		a.logger.Error("server is suspected of forgery", "server", serverID, "sent", description)
	}
}

// GetReport returns the agent's findings on the servers of the current map. It runs in a task.
func (a *Agent) GetReport() Report {
	report := Report{Suspects: []Suspect{}, Lagging: []LaggingServer{}, Undecided: []UndecidedRecord{}}
	var records []wire.RecordID
	abstainers := map[wire.RecordID][]string{}
	for _, server := range GetServers(a.env.Store().Map()) {
		watch := a.getWatch(server.ID)
		if found := watch.evidence; found.digestMismatchCount+found.falseCommitCount > 0 {
			report.Suspects = append(report.Suspects,
				Suspect{ID: server.ID, Site: server.Site, DigestMismatches: found.digestMismatchCount, FalseCommits: found.falseCommitCount})
		}
		if lagCount := watch.evidence.getLagCount(a.env.Now()); lagCount >= minLagCount {
			report.Lagging = append(report.Lagging, LaggingServer{ID: server.ID, Site: server.Site, LagCount: lagCount})
		}
		if watch.status == nil || watch.mapID != a.env.Store().Map().ID() {
			report.Unreachable = append(report.Unreachable, server.ID)
		}
		if watch.status == nil {
			continue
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
	statistics := Statistics{CopiedRecordCount: a.copiedRecordCount, ActivatedPartitionCount: a.activatedPartitionCount}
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
