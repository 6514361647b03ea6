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

// countsTowardQuorum is false for an incomplete member outside its own catch-up: it may be
// a new member whose acknowledgement clients of the previous epoch would not see.
func (e *evidence) countsTowardQuorum(member int, state wire.State) bool {
	return state != wire.StateIncomplete || member == e.catchUp.Target
}

// findSources returns the members whose first page has a state of at most maxState.
func (e *evidence) findSources(maxState wire.State) (sources quorum.Set) {
	for member := range e.reported.All {
		if e.reports[member].first.state <= maxState {
			sources.Add(member)
		}
	}
	return sources
}

// updateBound lowers the bound as far as the sources allow.
func (r *Read) updateBound() {
	const maxState = wire.StateActive
	if bound, isFound := r.findBound(exclusionRule{r.findSources(maxState), maxState, r.thresholds.Exclusion}); isFound {
		r.lowerBound(bound)
	}
	if r.usesRecoveringSources() && r.isCollectionFinished() {
		if bound, isFound := r.findRecoveringBound(); isFound {
			r.lowerBound(bound)
		}
	}
}

func (r *Read) usesRecoveringSources() bool { return r.catchUp != nil && r.catchUp.RecoveringSources }

// findRecoveringBound applies the rule of CatchUp.RecoveringSources.
//
// A member that is proven Byzantine counts as excluding every version, which it could have done
// itself. Otherwise b members that forge a high version would exclude nothing, and a write that
// a power loss left on b correct members would be neither vouched nor excluded.
func (r *Read) findRecoveringBound() (bound wire.Version, isFound bool) {
	complete := r.findSources(wire.StateRecovering)
	exclusionCount := min(r.thresholds.Exclusion+1, r.thresholds.GroupSize)
	refuted := r.findRefutedMembers(complete, exclusionCount)
	bound, isFound = r.findBound(exclusionRule{complete &^ refuted, wire.StateRecovering, exclusionCount - refuted.Len()})
	for _, c := range r.candidates {
		if r.isVouched(c) && bound.Less(c.version) && !r.bound.Less(c.version) {
			bound = c.version
		}
	}
	return bound, isFound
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
			if first := &r.reports[source].first; first.request.sentAt >= r.refutation.recordedAt && first.getHighest().Less(claim) {
				refutationCount++
			}
		}
		if refutationCount >= exclusionCount {
			r.refutation.refuted.Add(member)
		}
	}
	if r.refutation.refuted.Len() > r.thresholds.Faults {
		return 0 // the fault model does not hold, so the refutations prove nothing
	}
	return r.refutation.refuted
}
