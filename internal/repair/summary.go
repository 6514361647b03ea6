package repair

import (
	"iter"
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/task"
)

const (
	// summaryBatchDelay is how long a summary round stays open for other targets to join it.
	summaryBatchDelay = 50 * time.Millisecond
	// summaryBatchSize is the number of partitions that summarizeAll requests at once.
	summaryBatchSize = 4096
)

// summaryRow holds one partition's summary from each member, or nil where a member did not reply.
type summaryRow []*wire.Summary

// rowCondition reports whether row has every summary that the caller needs. Further summaries never make it false.
type rowCondition func(partition uint32, row summaryRow) bool

// summarize returns a row for each of partitions, with one request to each server involved. It may omit slow members.
func (r *Replicator) summarize(clusterMap *cluster.Map, partitions []uint32) []summaryRow {
	return r.collectSummaries(clusterMap, partitions, nil, nil)
}

// collectSummaries waits only briefly for further members once each row has x+1 summaries and meets isSufficient, which may be nil.
// Unless revocationVersions is nil, it receives the RevocationVersion of each reply at the server's index.
func (r *Replicator) collectSummaries(clusterMap *cluster.Map, partitions []uint32, isSufficient rowCondition, revocationVersions []uint64) []summaryRow {
	type cell struct{ row, member int32 }
	rule := sourceRule{Thresholds: clusterMap.Thresholds()}
	rows := make([]summaryRow, len(partitions))
	cells := make(summaryRow, len(partitions)*rule.GroupSize)
	cellsByServer := make([][]cell, len(clusterMap.Servers))
	for row, partition := range partitions {
		rows[row] = cells[row*rule.GroupSize : (row+1)*rule.GroupSize]
		for member, server := range clusterMap.GetGroup(partition) {
			cellsByServer[server] = append(cellsByServer[server], cell{int32(row), int32(member)})
		}
	}
	firstShortRow := 0
	r.RunFanOut(remote.FanOut{
		Servers: clusterMap.Servers,
		GetRequest: func(server int) *wire.Request {
			if len(cellsByServer[server]) == 0 {
				return nil
			}
			requested := make([]uint32, len(cellsByServer[server]))
			for index, cell := range cellsByServer[server] {
				requested[index] = partitions[cell.row]
			}
			return newSummarizeRequest(clusterMap, requested)
		},
		HandleReply: func(server int, reply *wire.Reply) {
			if reply == nil {
				return
			}
			if revocationVersions != nil {
				revocationVersions[server] = reply.Control.RevocationVersion
			}
			for index, cell := range cellsByServer[server] {
				rows[cell.row][cell.member] = &reply.Control.Summaries[index]
			}
		},
		IsSufficient: func() bool {
			for ; firstShortRow < len(rows); firstShortRow++ {
				row := rows[firstShortRow]
				if row.countReplies() < rule.GetRecoveryExclusion() || isSufficient != nil && !isSufficient(partitions[firstShortRow], row) {
					return false
				}
			}
			return true
		},
		GracePeriod: remote.SilenceTimeout,
	})
	return rows
}

// summarizeAll iterates over the rows of all partitions, which it requests in batches. isSufficient may be nil.
func (r *Replicator) summarizeAll(clusterMap *cluster.Map, isSufficient rowCondition) iter.Seq2[uint32, summaryRow] {
	return r.summarizeInBatches(clusterMap, listAllPartitions(clusterMap), isSufficient)
}

// summarizeInBatches is summarizeAll for the given partitions.
func (r *Replicator) summarizeInBatches(
	clusterMap *cluster.Map, partitions []uint32, isSufficient rowCondition,
) iter.Seq2[uint32, summaryRow] {
	return func(yield func(uint32, summaryRow) bool) {
		for batch := range slices.Chunk(partitions, summaryBatchSize) {
			if r.env.Err() != nil {
				return
			}
			for index, row := range r.collectSummaries(clusterMap, batch, isSufficient, nil) {
				if !yield(batch[index], row) {
					return
				}
			}
		}
	}
}

func listAllPartitions(clusterMap *cluster.Map) []uint32 {
	partitions := make([]uint32, clusterMap.PartitionCount)
	for index := range partitions {
		partitions[index] = uint32(index)
	}
	return partitions
}

func isFullyActive(summary *wire.Summary) bool {
	return summary.State == wire.StateActive && summary.UndecidedCount == 0
}

// IsIncomplete reports whether summary is that of a member that lacks the partition's data.
func IsIncomplete(summary *wire.Summary) bool { return summary.State == wire.StateIncomplete }

func needsCatchUp(summary *wire.Summary) bool { return !isFullyActive(summary) }

func newSummarizeRequest(clusterMap *cluster.Map, partitions []uint32) *wire.Request {
	return &wire.Request{Kind: wire.KindSummarize, Map: clusterMap.ID(), Control: &wire.ControlRequest{Partitions: partitions}}
}

func selectPartitions(partitions []uint32, reply *wire.Reply, matches func(*wire.Summary) bool) (selected []uint32) {
	for index, summary := range reply.Control.Summaries {
		if matches(&summary) {
			selected = append(selected, partitions[index])
		}
	}
	return selected
}

// FindUnfinishedJoins returns joins without the partitions that their servers report as active and fully decided.
func (r *Replicator) FindUnfinishedJoins(clusterMap *cluster.Map, joins []Join) []Join {
	return r.filterJoins(clusterMap, joins, needsCatchUp)
}

// FenceJoins fences the previous groups of joins, and returns the part of joins that remains unfenced. It skips
// a partition that its new member has completed, because the catch-up that activated it had fenced its group.
func (r *Replicator) FenceJoins(clusterMap *cluster.Map, joins []Join) (unfenced []Join) {
	var partitions []uint32
	joins = r.filterJoins(clusterMap, joins, IsIncomplete)
	for _, join := range joins {
		partitions = append(partitions, join.Partitions...)
	}
	slices.Sort(partitions)
	fenced := subtractPartitions(partitions, r.FencePreviousEpoch(clusterMap, partitions))
	for _, join := range joins {
		if remaining := subtractPartitions(join.Partitions, fenced); len(remaining) > 0 {
			unfenced = append(unfenced, Join{join.Server, remaining})
		}
	}
	return unfenced
}

// filterJoins keeps the partitions whose summary on the joining server matches or is unknown.
func (r *Replicator) filterJoins(clusterMap *cluster.Map, joins []Join, matches func(*wire.Summary) bool) []Join {
	unfinished, servers := slices.Clone(joins), make([]cluster.Server, len(joins))
	for index, join := range joins {
		servers[index] = join.Server
	}
	r.RunFanOut(remote.FanOut{
		Servers:    servers,
		GetRequest: func(index int) *wire.Request { return newSummarizeRequest(clusterMap, joins[index].Partitions) },
		HandleReply: func(index int, reply *wire.Reply) {
			if reply != nil {
				unfinished[index].Partitions = selectPartitions(joins[index].Partitions, reply, matches)
			}
		},
	})
	return slices.DeleteFunc(unfinished, func(join Join) bool { return len(join.Partitions) == 0 })
}

// FindFullyActiveMembers returns, for each of partitions, the members that report it as active and without undecided records.
func (r *Replicator) FindFullyActiveMembers(clusterMap *cluster.Map, expectedCount int, partitions []uint32) [][]cluster.Server {
	return r.FindMembers(clusterMap, expectedCount, partitions, isFullyActive)
}

// FindMembers returns, for each of partitions, the members that answer with a summary that matches.
// It waits for slow members until q have answered and expectedCount match.
func (r *Replicator) FindMembers(clusterMap *cluster.Map, expectedCount int, partitions []uint32, matches func(*wire.Summary) bool) [][]cluster.Server {
	members := make([][]cluster.Server, len(partitions))
	isSufficient := func(_ uint32, row summaryRow) bool {
		return row.countReplies() >= clusterMap.Thresholds().WriteQuorum && row.countMatches(matches) >= expectedCount
	}
	for index, row := range r.collectSummaries(clusterMap, partitions, isSufficient, nil) {
		for member, server := range clusterMap.GetGroup(partitions[index]) {
			if row[member] != nil && matches(row[member]) {
				members[index] = append(members[index], clusterMap.Servers[server])
			}
		}
	}
	return members
}

// compareWith counts the sources whose summary equals target, and the sources that replied at all.
func (r summaryRow) compareWith(target *wire.Summary) (equal, replied tally) {
	for _, summary := range r {
		if summary == nil {
			continue
		}
		replied.add(summary.State, true)
		// A source abstains on its undecided records, so its summary proves nothing. Its listing still counts.
		if isEqual := summary.Hash == target.Hash && summary.RecordCount == target.RecordCount; !isEqual || summary.UndecidedCount == 0 {
			equal.add(summary.State, isEqual)
		}
	}
	return equal, replied
}

// isOutvoted reports whether member is active and more than b sources have another summary.
func (r summaryRow) isOutvoted(member int, thresholds quorum.Thresholds) bool {
	if r[member] == nil || r[member].State != wire.StateActive {
		return false
	}
	equal, _ := r.compareWith(r[member])
	return equal.differingCount > thresholds.Faults
}

// countPopulated returns the number of members that report records.
func (r summaryRow) countPopulated() int {
	return r.countMatches(func(summary *wire.Summary) bool { return summary.RecordCount > 0 })
}

func (r summaryRow) countReplies() int {
	return r.countMatches(func(*wire.Summary) bool { return true })
}

func (r summaryRow) countMatches(matches func(*wire.Summary) bool) (count int) {
	for _, summary := range r {
		if summary != nil && matches(summary) {
			count++
		}
	}
	return count
}

// awaitsSources reports whether the row has too few sources for rule, and the missing members may supply them.
func (r summaryRow) awaitsSources(rule sourceRule) bool {
	_, replied := r.compareWith(&wire.Summary{})
	possible := replied
	possible.activeCount += len(r) - r.countReplies()
	return !rule.isEnough(replied) && rule.isEnough(possible)
}

// summaryRound is one summarize call that several targets share. When a whole cluster
// restarts, this makes the request count linear instead of quadratic in the server count.
type summaryRound struct {
	clusterMap *cluster.Map
	partitions []uint32
	rows       []summaryRow
	waiters    []task.Signal

	revocationVersions []uint64 // parallel to clusterMap.Servers
}

// summarizeShared returns a row for each of partitions, from requests sent after the call, or nil if the agent stops.
// revocationVersions is parallel to clusterMap.Servers.
func (a *Agent) summarizeShared(clusterMap *cluster.Map, partitions []uint32) (rows []summaryRow, revocationVersions []uint64) {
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
	rows = make([]summaryRow, len(partitions))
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
	rule := sourceRule{Thresholds: round.clusterMap.Thresholds(), allowsRecovering: !a.usesOnlyActiveSources}
	isSufficient := func(_ uint32, row summaryRow) bool { return !row.awaitsSources(rule) }
	if round.rows = a.collectSummaries(round.clusterMap, round.partitions, isSufficient, round.revocationVersions); a.lastRound == round {
		a.lastRound = nil
	}
	for _, signal := range round.waiters {
		signal.Notify()
	}
}
