package scan

import (
	"context"
	"errors"
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/task"
	"pickett.example/maskstore/internal/repair/verdict"
)

// GetJoinedPartitions returns, in ascending order, the partitions whose group
// has the server in clusterMap but not in its previous membership.
func GetJoinedPartitions(clusterMap *cluster.Map, serverID string) []uint32 {
	if len(clusterMap.PreviousServers) == 0 {
		return nil
	}
	isServer := func(index uint16) bool { return clusterMap.PreviousServers[index].ID == serverID }
	var joined []uint32
	for _, partition := range clusterMap.GetPartitionsOf(serverID) {
		if !slices.ContainsFunc(clusterMap.GetPreviousGroup(partition), isServer) {
			joined = append(joined, partition)
		}
	}
	return joined
}

// Join is a server and the partitions whose groups it joins in one epoch.
type Join struct {
	Server     cluster.Server `json:"server"`
	Partitions []uint32       `json:"partitions"`
}

// CopyAheadOptions are the arguments of CopyAhead. Each may be zero.
type CopyAheadOptions struct {
	AgentCount      int // the hosts that copy to the same servers at once
	IsCanceled      func() bool
	ReportPartition func() // is called after each partition
}

// CopyAhead copies records to the servers that join groups in the epoch after clusterMap's, which shortens their
// catch-up. What fails to copy is left to the catch-up.
// It returns the servers whose own failure ended their copy.
func (r *Replicator) CopyAhead(clusterMap *cluster.Map, joins []Join, options CopyAheadOptions) (failed []cluster.Server) {
	checkCancellation := func() error {
		if options.IsCanceled != nil && options.IsCanceled() {
			return context.Canceled
		}
		return nil
	}
	slots := task.NewSemaphore(r.env, maxScanCount)
	_ = task.RunEach(slots, joins, func(join Join) error {
		copier := r.NewCopier(clusterMap, join.Server)
		defer copier.Close()
		copier.AgentShare = 1 / float64(max(1, options.AgentCount))
		err := task.RunEach(copier.ScanSlots, join.Partitions, func(partition uint32) error {
			if options.ReportPartition != nil {
				defer options.ReportPartition()
			}
			return copier.CopyMissedRecords(partition, CopySteps{BeforeCopy: checkCancellation, CopyByVote: copier.CopyDifference})
		})
		if errors.Is(err, ErrTargetFailed) {
			failed = append(failed, join.Server)
		}
		return nil
	})
	return failed
}

// FindUnfinishedJoins returns joins without the partitions that their servers report as active and fully decided.
func (r *Replicator) FindUnfinishedJoins(clusterMap *cluster.Map, joins []Join) []Join {
	return r.filterJoins(clusterMap, joins, verdict.NeedsCatchUp)
}

// FenceJoins fences the previous groups of joins, and returns the part of joins that remains unfenced. It skips
// a partition that its new member has completed, because the catch-up that activated it had fenced its group.
func (r *Replicator) FenceJoins(clusterMap *cluster.Map, joins []Join) (unfenced []Join) {
	var partitions []uint32
	joins = r.filterJoins(clusterMap, joins, verdict.IsIncomplete)
	for _, join := range joins {
		partitions = append(partitions, join.Partitions...)
	}
	slices.Sort(partitions)
	fenced := SubtractPartitions(partitions, r.FencePreviousEpoch(clusterMap, partitions))
	for _, join := range joins {
		if remaining := SubtractPartitions(join.Partitions, fenced); len(remaining) > 0 {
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
		GetRequest: func(index int) *wire.Request { return NewSummarizeRequest(clusterMap, joins[index].Partitions) },
		HandleReply: func(index int, reply *wire.Reply) {
			if reply != nil {
				unfinished[index].Partitions = SelectPartitions(joins[index].Partitions, reply, matches)
			}
		},
	})
	return slices.DeleteFunc(unfinished, func(join Join) bool { return len(join.Partitions) == 0 })
}

// SubtractPartitions returns the elements of partitions that the ascending list removed does not contain.
func SubtractPartitions(partitions, removed []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(partitions), func(partition uint32) bool {
		_, isRemoved := slices.BinarySearch(removed, partition)
		return isRemoved
	})
}
