package register

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file decides whose reports may exclude a version.

// CatchUp says which members count in a repair agent's read.
// Active and recovering members count toward a write quorum.
type CatchUp struct {
	// Target is the member being caught up, or -1. It counts toward a write quorum even if incomplete.
	Target int
	// RecoveringSources also lets x+1 members that are not incomplete exclude a version,
	// unless it is vouched. That masks one old disk on top of b Byzantine members. The rule
	// applies once every member has answered or the plan's HedgeDelay has passed.
	RecoveringSources bool
}

// refutation identifies Byzantine members in a read with RecoveringSources.
type refutation struct {
	claims     []wire.Version // by member: the committed claims that had arrived by recordedAt
	recordedAt time.Duration
	refuted    quorum.Set
}

// findLowestFresh returns the lowest version that no completed write exceeds, if enough sources have reported.
func (r *Read) findLowestFresh() (bound wire.Version, isFound bool) {
	if r.catchUp == nil {
		return r.findFreshnessBound(r.reported, r.group.Thresholds.Exclusion)
	}
	var active, complete quorum.Set
	for member := range r.reported.All {
		if r.reports[member].state == wire.StateActive {
			active.Add(member)
		}
		if r.reports[member].state != wire.StateIncomplete {
			complete.Add(member)
		}
	}
	bound, isFound = r.findFreshnessBound(active, r.group.Thresholds.Exclusion)
	if r.catchUp.RecoveringSources && r.hasHeardEveryone() {
		if recoveringBound, isFound := r.findRecoveringBound(complete); isFound && !bound.Less(recoveringBound) {
			return recoveringBound, true
		}
	}
	return bound, isFound
}

// findRecoveringBound applies the rule of CatchUp.RecoveringSources.
//
// A member that is proven Byzantine counts as excluding every version, which it could have done
// itself. Otherwise b members that forge a high version would exclude nothing, and a write that
// a power loss left on b correct members would be neither vouched nor excluded.
func (r *Read) findRecoveringBound(complete quorum.Set) (bound wire.Version, isFound bool) {
	thresholds := r.group.Thresholds
	exclusionCount := min(thresholds.Exclusion+1, thresholds.GroupSize)
	refuted := r.findRefutedMembers(complete, exclusionCount)
	if bound, isFound = r.findFreshnessBound(complete&^refuted, exclusionCount-refuted.Len()); !isFound {
		return bound, false
	}
	if vouched := r.findVouched(wire.MaxVersion); bound.Less(vouched) {
		return vouched, true
	}
	return bound, true
}

// recordClaims keeps the claims so far, which the reports of the next retry may refute.
func (r *Read) recordClaims() {
	if r.catchUp != nil {
		r.refutation.claims, r.refutation.recordedAt = slices.Clone(r.claims), r.now
	}
}

// findRefutedMembers returns the members whose committed claim is above everything that
// exclusionCount sources held later. A true claim names a version that a write quorum had reached.
func (r *Read) findRefutedMembers(sources quorum.Set, exclusionCount int) quorum.Set {
	for member, claim := range r.refutation.claims {
		refutationCount := 0
		for source := range sources.All {
			if report := &r.reports[source]; report.request.sentAt >= r.refutation.recordedAt && report.getHighest().Less(claim) {
				refutationCount++
			}
		}
		if refutationCount >= exclusionCount {
			r.refutation.refuted.Add(member)
		}
	}
	if r.refutation.refuted.Len() > r.group.Thresholds.Faults {
		return 0 // the fault model does not hold, so the refutations prove nothing
	}
	return r.refutation.refuted
}
