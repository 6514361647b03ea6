package engine

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/rpc"
)

// batchPlan is the plan that the reads of one batch and one group share. It numbers the members as the first
// of their records does, and never changes.
type batchPlan struct {
	group   register.Group // its Plan is narrow
	view    *view
	members []*server
	// inspections precede the batch's requests. A later one would let a holder count too early.
	inspections []wire.Inspection

	narrow, wide quorum.Set // the members that the first round asks
	// relied are the first q members. No read waits for the others, and so none for b slow liars.
	relied         quorum.Set
	wideHedgeDelay time.Duration
	// stallDelay is the age at which an execution would have needed a retry.
	stallDelay time.Duration
	// handoffDelay is the age at which a read starts again as an execution.
	handoffDelay time.Duration
	isUsable     bool

	partition uint32
	inline    struct {
		members     [inlineMemberCount]*server
		inspections [inlineMemberCount]wire.Inspection
		order       [inlineMemberCount]uint8
	}
}

// GetInspection implements register.InspectionCache.
func (p *batchPlan) GetInspection(member int) wire.Inspection { return p.inspections[member] }

// covers reports whether the members of p are the group of record.
func (p *batchPlan) covers(record *wire.RecordID) bool {
	clusterMap := p.view.clusterMap
	return len(clusterMap.Servers) == clusterMap.GroupSize || clusterMap.GetPartition(*record) == p.partition
}

// newPlan returns a plan that isUsable if the group is healthy enough for a narrow read.
func (b *readBatch) newPlan(now time.Duration, record wire.RecordID) *batchPlan {
	e := b.engine
	p := &batchPlan{view: e.getView()}
	clusterMap := p.view.clusterMap
	p.partition = clusterMap.GetPartition(record)
	p.members = e.appendMembers(p.inline.members[:0], p.view, record)
	p.inspections = p.inline.inspections[:0]
	b.buffers.order = p.inline.order[:0]
	r := ranking{planBuffers: &b.buffers, thresholds: clusterMap.Thresholds()}
	sheddingCount := 0
	for _, s := range p.members {
		if s.peer.GetCutoff(now) != 0 {
			sheddingCount++
		}
		r.addMember(now, s.getCondition())
		p.inspections = append(p.inspections, s.peer.LatestInspection())
	}
	plan, isNarrow := e.planner.choosePlan(&r, planRequest{load: loadSaturated, isShared: true})
	e.scheduler.recordQueueing(&r)
	// Only executions take part in overload control.
	isCongested := sheddingCount > r.thresholds.Faults || r.getQueueingDelay() >= slowJobTime || r.isBehindUpload()
	p.isUsable = (isNarrow && !isCongested) || e.scheduler.limits.RoundTimeout != 0

	p.group = register.Group{Map: clusterMap.ID(), Thresholds: r.thresholds, Sender: b, Inspections: p, Erasures: clusterMap}
	if alterGroup := e.options.AlterGroup; alterGroup != nil {
		p.group = alterGroup(p.group, nil, register.ReadOptions{})
	}
	p.group.Plan = plan
	p.group.Plan.OmitsSupersededCommit = true
	p.narrow = r.findFirstMembers(r.thresholds.Exclusion)
	p.wide = r.findFirstMembers(r.countMembersToAsk()) &^ plan.Excluded
	p.relied = r.findAwaitedMembers(false)
	p.wideHedgeDelay = e.planner.chooseHedgeDelay(&r, r.thresholds.WriteQuorum)
	p.stallDelay = p.wideHedgeDelay + register.GetFirstRetryInterval(p.wideHedgeDelay)
	p.handoffDelay = minRequestTimeout
	if slices.ContainsFunc(p.members, func(s *server) bool { return s.peer.State() == rpc.LinkLossy }) {
		p.handoffDelay = min(maxBatchRoundCount*p.wideHedgeDelay, rpc.StallTime) // Only an execution repeats datagrams.
	}
	return p
}

// selectMembers returns the first count members of eligible in the plan's order.
func (p *batchPlan) selectMembers(eligible quorum.Set, count int) (selected quorum.Set) {
	for _, member := range p.group.Plan.Order {
		if eligible.Contains(int(member)) && selected.Len() < count {
			selected.Add(int(member))
		}
	}
	return selected
}
