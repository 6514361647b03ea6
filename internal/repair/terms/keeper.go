package terms

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/task"
)

// batchDelay is how long a Keeper collects replies before it acts on them, so that partitions share requests and fsyncs.
const batchDelay = 10 * time.Millisecond

// Keeper sets floors and completes interrupted advances under one map. Its methods run in tasks of its environment.
//
// Each partition proceeds as soon as enough of its own members have answered, and each server has at most one
// outstanding request, which covers all its partitions. So a silent, slow or lying server delays no other.
type Keeper struct {
	// GetAdvanceDelay returns how long to leave a necessary advance to other agents. By default that is 0.
	GetAdvanceDelay func(partition uint32) time.Duration
	// HasIntactDisk, if set, lets the Keeper reinstate replaced directories. It reports false
	// unless the disk that the server has under bootID was checked, and lacks nothing that it once had.
	HasIntactDisk func(serverID string, bootID uint64) bool

	env        remote.Environment
	caller     *remote.Caller
	clusterMap *cluster.Map
	rules      rules
	partitions []partition
	servers    []server // parallel to clusterMap.Servers

	latestRequest requestNumber
	changed       []*partition // those whose plan is outdated
	hasWork       task.Signal
	isFencing     bool
}

// NewKeeper returns a Keeper that works until env has another map than clusterMap.
// If the map has forked memberships, the caller has fenced them.
func NewKeeper(env remote.Environment, caller *remote.Caller, clusterMap *cluster.Map) *Keeper {
	k := &Keeper{
		env: env, caller: caller, clusterMap: clusterMap, hasWork: env.NewSignal(),
		GetAdvanceDelay: func(uint32) time.Duration { return 0 },
		rules:           rules{Thresholds: clusterMap.Thresholds(), minTerm: clusterMap.Recovery.MinTerm()},
		partitions:      make([]partition, clusterMap.PartitionCount),
		servers:         make([]server, len(clusterMap.Servers)),
	}
	for index, description := range clusterMap.Servers {
		k.servers[index] = server{Server: description, batchSize: initialBatchSize}
	}
	for index := range uint32(clusterMap.PartitionCount) {
		p := &k.partitions[index]
		*p = partition{index: index, members: make([]member, clusterMap.GroupSize)}
		p.joining = remote.FindJoiningMember(clusterMap, index)
		for memberIndex, serverIndex := range clusterMap.GetGroup(index) {
			s := &k.servers[serverIndex]
			p.members[memberIndex] = member{partition: p, server: s}
			s.members = append(s.members, &p.members[memberIndex])
		}
	}
	env.Go(k.run)
	return k
}

// Map returns the map under which k works.
func (k *Keeper) Map() *cluster.Map { return k.clusterMap }

// PollServer makes k ask a server whether its terms have changed. It does not block. After a failed request,
// k sends that server nothing until the next call.
func (k *Keeper) PollServer(serverID string) {
	index, isMember := k.clusterMap.FindServer(serverID)
	if !isMember {
		return
	}
	if s := &k.servers[index]; k.env.Now() >= s.nextPollAt {
		s.isPollDue = true
		k.hasWork.Notify()
	}
}

// FindFlooredTerm returns the term of the first partition in which the server has reported a floor under bootID, or zero.
func (k *Keeper) FindFlooredTerm(serverID string, bootID uint64) wire.PartitionTerm {
	index, isMember := k.clusterMap.FindServer(serverID)
	if !isMember || k.servers[index].bootID != bootID {
		return wire.PartitionTerm{}
	}
	for _, m := range k.servers[index].members {
		if m.reportedBy != 0 && m.report.State == wire.TermFloored {
			return wire.PartitionTerm{Partition: m.partition.index, Term: m.report.Term}
		}
	}
	return wire.PartitionTerm{}
}

func (k *Keeper) isCurrent() bool { return k.env.Err() == nil && k.env.Store().Map() == k.clusterMap }

func (k *Keeper) run() {
	var deferred []*partition
	retryAt := task.NoDeadline
	for k.isCurrent() {
		k.hasWork.Wait(min(retryAt, k.env.Now()+time.Minute)) // The timeout ends the task after a map change.
		task.Sleep(k.env, batchDelay)
		now := k.env.Now()
		if now >= retryAt {
			for _, p := range deferred {
				k.markChanged(p)
			}
			deferred = nil
			retryAt = task.NoDeadline
		}
		for _, p := range k.changed {
			p.isQueued = false
			if isDeferred := p.updatePlan(k.rules, now, k.GetAdvanceDelay(p.index)); isDeferred {
				deferred = append(deferred, p)
				retryAt = min(retryAt, p.nextAdvanceAt)
			}
			for index := range p.members {
				p.members[index].server.mayHaveWork = true
			}
		}
		k.changed = k.changed[:0]
		for index := range k.servers {
			k.startRequest(&k.servers[index])
		}
	}
}

func (k *Keeper) markChanged(p *partition) {
	if !p.isQueued {
		p.isQueued = true
		k.changed = append(k.changed, p)
	}
}

// startFence fences the previous groups of the new members that have reported a lost term, until none remains.
func (k *Keeper) startFence() {
	if k.isFencing {
		return
	}
	k.isFencing = true
	k.env.Go(func() {
		for k.isCurrent() && k.fenceJoinedPartitions() {
			task.Sleep(k.env, advanceInterval)
		}
		k.isFencing = false
	})
}

// fenceJoinedPartitions makes one attempt, and reports whether there was anything to fence.
func (k *Keeper) fenceJoinedPartitions() bool {
	var joined []uint32
	for index := range k.partitions {
		if p := &k.partitions[index]; p.joining != remote.NoMember && p.members[p.joining].reportedBy != 0 {
			joined = append(joined, p.index)
		}
	}
	unfenced := k.caller.FencePreviousEpoch(k.clusterMap, joined)
	for _, index := range joined {
		p := &k.partitions[index]
		if _, isUnfenced := slices.BinarySearch(unfenced, index); isUnfenced || p.joining == remote.NoMember {
			continue
		}
		m := &p.members[p.joining]
		p.joining = remote.NoMember
		m.outdatedUpTo = k.latestRequest // Its next report requests the floor.
		k.markChanged(p)
	}
	k.hasWork.Notify()
	return len(joined) > 0
}
