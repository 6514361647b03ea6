package agent

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/repair/task"
	"pickett.example/maskstore/internal/repair/verdict"
)

// summaryBatchDelay is how long a summary round stays open for other targets to join it.
const summaryBatchDelay = 50 * time.Millisecond

// summaryRound is one summarize call that several targets share. When a whole cluster
// restarts, this makes the request count linear instead of quadratic in the server count.
type summaryRound struct {
	clusterMap *cluster.Map
	partitions []uint32
	rows       []verdict.SummaryRow
	waiters    []task.Signal

	revocationVersions []uint64 // parallel to clusterMap.Servers
}

// summarizeShared returns a row for each of partitions, from requests sent after the call, or nil if the agent stops.
// revocationVersions is parallel to clusterMap.Servers.
func (a *Agent) summarizeShared(clusterMap *cluster.Map, partitions []uint32) (rows []verdict.SummaryRow, revocationVersions []uint64) {
	round := a.openRound
	if round == nil || round.clusterMap != clusterMap {
		round = &summaryRound{clusterMap: clusterMap, revocationVersions: make([]uint64, len(clusterMap.Servers))}
		a.openRound = round
		a.env.Go(func() { a.runSummaryRound(round) })
	}
	round.partitions = append(round.partitions, partitions...)
	if a.waitForRound(round); round.rows == nil {
		return nil, nil
	}
	rows = make([]verdict.SummaryRow, len(partitions))
	for index, partition := range partitions {
		row, _ := slices.BinarySearch(round.partitions, partition)
		rows[index] = round.rows[row]
	}
	return rows, round.revocationVersions
}

func (a *Agent) waitForRound(round *summaryRound) {
	signal := a.env.NewSignal()
	round.waiters = append(round.waiters, signal)
	task.WaitUntil(a.env, signal, task.NoDeadline, func() bool { return round.rows != nil })
}

func (a *Agent) runSummaryRound(round *summaryRound) {
	task.Sleep(a.env, summaryBatchDelay)
	if a.openRound == round {
		a.openRound = nil
	}
	slices.Sort(round.partitions)
	round.partitions = slices.Compact(round.partitions)
	a.lastRound = round
	rule := verdict.SourceRule{Thresholds: round.clusterMap.Thresholds(), AllowsRecovering: !a.usesOnlyActiveSources}
	isSufficient := func(_ uint32, row verdict.SummaryRow) bool { return !row.AwaitsSources(rule) }
	if round.rows = a.CollectSummaries(round.clusterMap, round.partitions, isSufficient, round.revocationVersions); a.lastRound == round {
		a.lastRound = nil
	}
	for _, signal := range round.waiters {
		signal.Notify()
	}
}
