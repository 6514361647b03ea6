package scan

import (
	"iter"
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/verdict"
)

// summaryBatchSize is the number of partitions that SummarizeAll requests at once.
const summaryBatchSize = 4096

// rowCondition reports whether row has every summary that the caller needs. Further summaries never make it false.
type rowCondition func(partition uint32, row verdict.SummaryRow) bool

// Summarize returns a row for each of partitions, with one request to each server involved. It may omit slow members.
func (r *Replicator) Summarize(clusterMap *cluster.Map, partitions []uint32) []verdict.SummaryRow {
	return r.CollectSummaries(clusterMap, partitions, nil, nil)
}

// CollectSummaries waits only briefly for further members once each row has x+1 summaries and meets isSufficient, which may be nil.
// Unless revocationVersions is nil, it receives the RevocationVersion of each reply at the server's index.
func (r *Replicator) CollectSummaries(clusterMap *cluster.Map, partitions []uint32, isSufficient rowCondition, revocationVersions []uint64) []verdict.SummaryRow {
	type cell struct{ row, member int32 }
	rule := verdict.SourceRule{Thresholds: clusterMap.Thresholds()}
	rows := make([]verdict.SummaryRow, len(partitions))
	cells := make(verdict.SummaryRow, len(partitions)*rule.GroupSize)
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
			return NewSummarizeRequest(clusterMap, requested)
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
				if row.CountReplies() < rule.GetRecoveryExclusion() || isSufficient != nil && !isSufficient(partitions[firstShortRow], row) {
					return false
				}
			}
			return true
		},
		GracePeriod: remote.SilenceTimeout, EndsAtSilence: true,
	})
	return rows
}

// SummarizeAll iterates over the rows of all partitions, which it requests in batches. isSufficient may be nil.
func (r *Replicator) SummarizeAll(clusterMap *cluster.Map, isSufficient rowCondition) iter.Seq2[uint32, verdict.SummaryRow] {
	return r.SummarizeInBatches(clusterMap, ListAllPartitions(clusterMap), isSufficient)
}

// SummarizeInBatches is SummarizeAll for the given partitions.
func (r *Replicator) SummarizeInBatches(
	clusterMap *cluster.Map, partitions []uint32, isSufficient rowCondition,
) iter.Seq2[uint32, verdict.SummaryRow] {
	return func(yield func(uint32, verdict.SummaryRow) bool) {
		for batch := range slices.Chunk(partitions, summaryBatchSize) {
			if r.env.Err() != nil {
				return
			}
			for index, row := range r.CollectSummaries(clusterMap, batch, isSufficient, nil) {
				if !yield(batch[index], row) {
					return
				}
			}
		}
	}
}

// ListAllPartitions returns the partitions of clusterMap in ascending order.
func ListAllPartitions(clusterMap *cluster.Map) []uint32 {
	partitions := make([]uint32, clusterMap.PartitionCount)
	for index := range partitions {
		partitions[index] = uint32(index)
	}
	return partitions
}

// NewSummarizeRequest returns a request for the summaries of partitions.
func NewSummarizeRequest(clusterMap *cluster.Map, partitions []uint32) *wire.Request {
	return &wire.Request{Kind: wire.KindSummarize, Map: clusterMap.ID(), Control: &wire.ControlRequest{Partitions: partitions}}
}

// SelectPartitions returns the partitions whose summary in reply matches.
func SelectPartitions(partitions []uint32, reply *wire.Reply, matches func(*wire.Summary) bool) (selected []uint32) {
	for index, summary := range reply.Control.Summaries {
		if matches(&summary) {
			selected = append(selected, partitions[index])
		}
	}
	return selected
}

// FindFullyActiveMembers returns, for each of partitions, the members that report it as active and without undecided records.
func (r *Replicator) FindFullyActiveMembers(clusterMap *cluster.Map, expectedCount int, partitions []uint32) [][]cluster.Server {
	return r.FindMembers(clusterMap, expectedCount, partitions, verdict.IsFullyActive)
}

// FindMembers returns, for each of partitions, the members that answer with a summary that matches.
// It waits for slow members until q have answered and expectedCount match.
func (r *Replicator) FindMembers(clusterMap *cluster.Map, expectedCount int, partitions []uint32, matches func(*wire.Summary) bool) [][]cluster.Server {
	members := make([][]cluster.Server, len(partitions))
	isSufficient := func(_ uint32, row verdict.SummaryRow) bool {
		return row.CountReplies() >= clusterMap.Thresholds().WriteQuorum && row.CountMatches(matches) >= expectedCount
	}
	for index, row := range r.CollectSummaries(clusterMap, partitions, isSufficient, nil) {
		for member, server := range clusterMap.GetGroup(partitions[index]) {
			if row[member] != nil && matches(row[member]) {
				members[index] = append(members[index], clusterMap.Servers[server])
			}
		}
	}
	return members
}
