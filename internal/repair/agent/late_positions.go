package agent

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/repair/positions"
	"pickett.example/maskstore/internal/repair/task"
)

// This file handles positions that an agent learns only after a restart of the servers (docs/recovery.md, "Late positions").

const (
	// lateFindingWindow is the longest time between two findings that count as caused by one late table.
	lateFindingWindow = time.Minute
	// lateFindingDelay is how long an old disk at a single site keeps its ID. Every agent can poll it in that time,
	// so that two agents do not each remove the evidence that the other needs.
	lateFindingDelay = 3 * maxPollInterval
	// unreadableTableRetryInterval is the time between two rounds while a server cannot read its table.
	unreadableTableRetryInterval = time.Second
)

// mergeUnreadableTables repeats the merge while a server cannot read its table, and a catch-up may need restarted sources.
func (a *Agent) mergeUnreadableTables(serverID string) {
	deadline := a.env.Now() + positions.UnreadableTableTimeout
	for a.env.Err() == nil && a.env.Now() < deadline && a.exchanger.HasUnreadableTable() && a.lacksActiveSources() {
		task.Sleep(a.env, unreadableTableRetryInterval-a.env.Now()%unreadableTableRetryInterval) // The servers' tasks then share a round.
		a.exchanger.MergeAfterRestart(serverID)
	}
}

// lacksActiveSources reports whether some group has fewer than x fully active members.
func (a *Agent) lacksActiveSources() bool {
	clusterMap := a.env.Store().Map()
	isActive := make([]bool, len(clusterMap.Servers))
	for index, server := range clusterMap.Servers {
		status := a.getWatch(server.ID).status
		isActive[index] = status != nil && status.RecoveringCount == 0 && status.IncompleteCount == 0
	}
	for partition := range uint32(clusterMap.PartitionCount) {
		if clusterMap.CountMembers(partition, isActive) < clusterMap.Thresholds().Exclusion {
			return true
		}
	}
	return false
}

// saveLateFinding follows the finding that server is active on an old disk. It reports whether that disk may take
// a new ID, which removes the evidence. Old disks at one site need no report, because their catch-ups have masked them.
func (a *Agent) saveLateFinding(server cluster.Server, own *watch, saved positions.Entry) (isSaved bool) {
	clusterMap, now := a.env.Store().Map(), a.env.Now()
	// The administrator has since accepted the loss, and recover may have activated the disk.
	precedesRecovery := saved.Term.Term != 0 && cluster.GetTermEpoch(saved.Term.Term) < clusterMap.Recovery.RecoveredEpoch
	if precedesRecovery || a.options.SaveOldDisks == nil {
		return true
	}
	if now >= own.lateFindingEndsAt {
		own.foundLateAt = now
	}
	own.lateFindingEndsAt = now + lateFindingWindow
	found := slices.DeleteFunc(slices.Clone(clusterMap.Servers), func(other cluster.Server) bool {
		return now >= a.getWatch(other.ID).lateFindingEndsAt
	})
	if !slices.ContainsFunc(found, func(other cluster.Server) bool { return other.Site != server.Site }) {
		return now >= own.foundLateAt+lateFindingDelay
	}
	var serverIDs []string
	for _, other := range found {
		serverIDs = append(serverIDs, other.ID)
	}
	return a.options.SaveOldDisks(serverIDs)
}
