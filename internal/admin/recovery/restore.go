package recovery

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/scan"
	"pickett.example/maskstore/internal/repair/verdict"
)

// This file begins and ends the suspension of the partitions that await a restore.

// SuspendEmptyCluster suspends every partition unless a correct server has a record, and hasValue then finds one that is not deleted.
func SuspendEmptyCluster(env remote.Environment, publish Publisher, hasValue func() (bool, error)) error {
	clusterMap, sitesWithRecords := env.Store().Map(), map[string]bool{}
	hasAnswered := make([]bool, len(clusterMap.Servers))
	hasRecords := func() bool { return len(sitesWithRecords) > clusterMap.Faults }
	remote.NewCaller(env).RunFanOut(remote.FanOut{
		Servers:    clusterMap.Servers,
		GetRequest: func(int) *wire.Request { return &wire.Request{Kind: wire.KindStatus, Map: clusterMap.ID()} },
		HandleReply: func(index int, reply *wire.Reply) {
			if hasAnswered[index] = reply != nil; reply != nil && reply.Control.Server.RecordCount > 0 {
				sitesWithRecords[clusterMap.Servers[index].Site] = true
			}
		},
		IsComplete: hasRecords,
	})
	if hasRecords() {
		isInUse, err := hasValue()
		if err != nil {
			return fmt.Errorf("check whether the cluster holds a value: %w", err)
		}
		if isInUse {
			return nil
		}
	}
	partitions := make([]uint32, clusterMap.PartitionCount)
	for partition := range uint32(clusterMap.PartitionCount) {
		if partitions[partition] = partition; !hasRecords() && clusterMap.CountMembers(partition, hasAnswered) < clusterMap.Thresholds().WriteQuorum {
			return fmt.Errorf("%w: partition %d has %w", register.ErrUnavailable, partition, scan.ErrNoWriteQuorum)
		}
	}
	return publish(func(next *cluster.Map) error {
		next.Recovery.SuspendPartitions(partitions)
		return nil
	})
}

// ResumePartitions ends the suspension that the caller has seen in suspended, unless a later recovery has renewed it.
func ResumePartitions(suspended *cluster.Map, publish Publisher) error {
	if suspended.Recovery.CountSuspendedPartitions() == 0 {
		return nil
	}
	return publish(func(next *cluster.Map) error {
		if next.Recovery.RecoveredEpoch != suspended.Recovery.RecoveredEpoch {
			return errors.New("a recovery has begun meanwhile, so the partitions stay suspended; run the command again after it")
		}
		next.Recovery.SuspendedPartitions, next.Recovery.ResumedEpoch = nil, next.Epoch
		return nil
	})
}

// mayHaveReturnedDisk reports whether a silent member keeps a partition suspended.
func mayHaveReturnedDisk(clusterMap *cluster.Map, partition uint32, serverID string) bool {
	recovery := &clusterMap.Recovery
	return recovery.IsAwaitingRestore() && recovery.IsPartitionSuspended(partition) && !recovery.HasIgnoredServer(serverID)
}

// summarizeMembers is SummarizeAll, and waits for each member that would keep a partition suspended, except those in ignoredIDs.
func (s *survey) summarizeMembers(ignoredIDs []string) iter.Seq2[uint32, verdict.SummaryRow] {
	return s.SummarizeAll(s.clusterMap, func(partition uint32, row verdict.SummaryRow) bool {
		for member, server := range s.clusterMap.GetGroup(partition) {
			if id := s.clusterMap.Servers[server].ID; row[member] == nil && mayHaveReturnedDisk(s.clusterMap, partition, id) && !slices.Contains(ignoredIDs, id) {
				return false
			}
		}
		return true
	})
}

// CheckReturnedDisks returns an error if a member or former member may have records in a suspended partition that no recovery has read.
// No recovery can use them once the suspension has ended.
func CheckReturnedDisks(env remote.Environment) error {
	if !env.Store().Map().Recovery.IsAwaitingRestore() {
		return nil
	}
	s := startSurvey(env, nil)
	ids, silentIDs := s.findUnreadCopies(nil)
	for partition, row := range s.summarizeMembers(nil) {
		for member, server := range remote.GetMembers(s.clusterMap, partition) {
			switch own := row[member]; {
			case own == nil && mayHaveReturnedDisk(s.clusterMap, partition, server.ID):
				silentIDs = mergeIDs(silentIDs, []string{server.ID})
			case own != nil && own.State == wire.StateIncomplete && own.RecordCount > 0 && s.clusterMap.Recovery.IsPartitionSuspended(partition):
				ids = mergeIDs(ids, []string{server.ID})
			}
		}
	}
	switch {
	case env.Err() != nil:
	case len(ids) > 0:
		return fmt.Errorf(`%s may have the last copies of writes; run "maskstore recover" again, and then this command`, strings.Join(ids, ", "))
	case len(silentIDs) > 0:
		return fmt.Errorf(`no answer from %s, whose copies may be the newest; start these servers and run this command again, `+
			`or give up their copies with "maskstore recover --accept-data-loss --ignore ID"`, strings.Join(silentIDs, ", "))
	}
	return env.Err()
}
