package agent

import (
	"context"
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/task"
)

// This file completes the conditional writes whose clients have failed (docs/recovery.md, "Abandoned writes").

// openProposal is a version of an accepted register that servers list in their Status replies.
type openProposal struct {
	register wire.RecordID
	version  wire.Version
}

// proposalTracker is the agent's state for the open proposals.
type proposalTracker struct {
	firstSeenAt map[openProposal]time.Duration // never iterated
	isListing   bool
	isFinishing bool

	firstPartition uint32        // of the lists
	rotatesAt      time.Duration // or 0 while no list is full
}

// maxProposalListingCount concurrent replies of up to 50 KB share the agent's link.
const maxProposalListingCount = 2

// sweepOpenProposals fetches the list of each server whose polls may omit proposals, and then calls finishOpenProposals.
func (a *Agent) sweepOpenProposals(clusterMap *cluster.Map) {
	if a.proposals.isListing {
		return
	}
	lists := make([][]wire.ListEntry, len(clusterMap.Servers))
	var truncated []int
	for index, server := range clusterMap.Servers {
		if lists[index] = a.getWatch(server.ID).openProposals; len(lists[index]) >= wire.PolledProposalCount {
			truncated = append(truncated, index)
		}
	}
	if len(truncated) == 0 {
		a.finishOpenProposals(clusterMap, lists)
		return
	}
	a.proposals.isListing = true
	a.env.Go(func() {
		_ = task.RunEach(task.NewSemaphore(a.env, maxProposalListingCount), truncated, func(index int) error { // It fails only when the agent stops.
			control := &wire.ControlRequest{Limit: wire.MaxListedProposalCount, Partitions: []uint32{a.proposals.firstPartition}}
			request := &wire.Request{Kind: wire.KindStatus, Map: clusterMap.ID(), Control: control}
			if reply, err := a.Call(clusterMap.Servers[index], request); err == nil {
				lists[index] = reply.Control.Entries
			}
			return nil
		})
		a.proposals.isListing = false
		a.finishOpenProposals(clusterMap, lists)
		a.rotateProposalLists(clusterMap, lists)
	})
}

// rotateProposalLists draws another first partition once a list has been full for Options.AbandonedWriteAge,
// so that proposals whose ballots cannot finish hide no others for good.
func (a *Agent) rotateProposalLists(clusterMap *cluster.Map, lists [][]wire.ListEntry) {
	tracker := &a.proposals
	switch isFull := func(list []wire.ListEntry) bool { return len(list) >= wire.MaxListedProposalCount }; {
	case !slices.ContainsFunc(lists, isFull):
		tracker.rotatesAt = 0
	case tracker.rotatesAt == 0:
		tracker.rotatesAt = a.env.Now() + a.options.AbandonedWriteAge
	case a.env.Now() >= tracker.rotatesAt:
		tracker.firstPartition, tracker.rotatesAt = uint32(a.env.Random()%uint64(clusterMap.PartitionCount)), 0
	}
}

// finishOpenProposals starts a ballot for each proposal that b+1 servers have listed for half of
// Options.AbandonedWriteAge. The other half is for the intervals between the calls.
func (a *Agent) finishOpenProposals(clusterMap *cluster.Map, listsByServer [][]wire.ListEntry) {
	tracker, now := &a.proposals, a.env.Now()
	firstSeenAt, listerCounts := map[openProposal]time.Duration{}, map[openProposal]int{}
	var due []openProposal
	for index, entries := range listsByServer {
		for _, entry := range entries {
			proposal := openProposal{entry.Record, entry.Committed}
			if !slices.Contains(clusterMap.GetGroup(clusterMap.GetPartition(entry.Record)), uint16(index)) {
				continue
			}
			if listerCounts[proposal]++; listerCounts[proposal] != clusterMap.Thresholds().Vouch {
				continue
			}
			since, isKnown := tracker.firstSeenAt[proposal]
			if !isKnown {
				since = now
			}
			if firstSeenAt[proposal] = since; now-since > a.options.AbandonedWriteAge/2 {
				due = append(due, proposal)
			}
		}
	}
	if tracker.firstSeenAt = firstSeenAt; len(due) == 0 || tracker.isFinishing {
		return
	}
	tracker.isFinishing = true
	a.env.Go(func() {
		_ = task.RunEach(task.NewSemaphore(a.env, maxRepairScanCount), due, func(proposal openProposal) error { // It fails only when the agent stops.
			a.finishProposal(clusterMap, proposal)
			return nil
		})
		tracker.isFinishing = false
	})
}

func (a *Agent) finishProposal(clusterMap *cluster.Map, proposal openProposal) {
	record := conditional.GetRecordID(proposal.register, proposal.version)
	// Servers enforce a suspension only against clients, because catch-ups must continue.
	if _, isSuspended := clusterMap.Recovery.FindSuspension(record); isSuspended || clusterMap.Recovery.IsPartitionSuspended(clusterMap.GetPartition(record)) {
		return
	}
	valueBytes := a.FetchValueSize(clusterMap, proposal.register, true)
	// A ballot that cannot finish would delay the others until its timeout, and leave another copy on some members.
	if !a.canWriteQuorumStore(clusterMap, record, 2*valueBytes) {
		return
	}
	if err := conditional.FinishProposal(ballotEnvironment{a.env, clusterMap.ID(), remote.GetTransferTimeout(valueBytes)}, record); err != nil {
		a.logger.Debug("an open proposal was not finished", "record", record, "error", err)
	}
}

// canWriteQuorumStore reports whether q active members have space for valueBytes.
func (a *Agent) canWriteQuorumStore(clusterMap *cluster.Map, record wire.RecordID, valueBytes int) bool {
	missingCount := clusterMap.Thresholds().WriteQuorum
	a.RunFanOut(remote.FanOut{
		Servers: remote.GetMembers(clusterMap, clusterMap.GetPartition(record)),
		GetRequest: func(int) *wire.Request {
			return &wire.Request{Kind: wire.KindQuery, Map: clusterMap.ID(), Record: record}
		},
		HandleReply: func(_ int, reply *wire.Reply) {
			if reply != nil && reply.State == wire.StateActive && reply.HasSpaceFor(valueBytes) {
				missingCount--
			}
		},
		IsComplete: func() bool { return missingCount <= 0 },
	})
	return missingCount <= 0
}

// ballotEnvironment implements conditional.Environment for a single ballot, whose reads use one map.
type ballotEnvironment struct {
	env         remote.Environment
	mapID       wire.MapID
	stepTimeout time.Duration
}

func (e ballotEnvironment) Read(id wire.RecordID, options register.ReadOptions) (register.ReadResult, error) {
	options.Map = e.mapID
	return e.env.Read(id, options, e.stepTimeout)
}

func (e ballotEnvironment) Write(id wire.RecordID, options register.WriteOptions) (register.WriteResult, error) {
	return e.env.Write(id, options, e.stepTimeout)
}

func (e ballotEnvironment) StartWrite(id wire.RecordID, options register.WriteOptions) {
	_, _ = e.Write(id, options) // Without its marker, the register only keeps a second copy of the value.
}

// Sleep ends the attempt. A later sweep repeats it.
func (ballotEnvironment) Sleep(time.Duration) error { return context.DeadlineExceeded }

func (e ballotEnvironment) Now() time.Time { return time.Unix(0, int64(e.env.Now())) }

func (e ballotEnvironment) Random() uint64 { return e.env.Random() }
