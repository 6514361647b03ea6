// Package terms gives a floor to each server that has lost its promises (docs/recovery.md, "Terms and floors").
//
// Everything here preserves one invariant: no term exists before a write quorum has its predecessor. The highest
// term can therefore be bounded by a vote, and a floor above that bound is above every lost promise.
package terms

import (
	"slices"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// floorDistance separates a bound from its floor. A lost promise may be in the term after the bound.
const floorDistance = 2

// rules decides about one partition, from at most one report of each member. It does no I/O.
type rules struct {
	quorum.Thresholds
	// minTerm is cluster.Recovery.MinTerm. Every member that has the map counts as having that term.
	minTerm uint64
}

// progress describes how far the members of a partition have advanced.
type progress struct {
	// vouched is a term that a correct member has reached, or 0 without b+1 reports.
	vouched uint64
	// complete is the highest term that a write quorum has reached, or 0 without q reports.
	complete uint64
	// isInterrupted means that a member claims a term above vouched. That follows an interrupted
	// advance, or the loss of the other disks that had its term.
	isInterrupted bool
}

func (r rules) measureProgress(reports []wire.TermReport) (p progress) {
	var buffer [quorum.MaxGroupSize]uint64
	terms := buffer[:0]
	for _, report := range reports {
		terms = append(terms, report.Term)
	}
	slices.Sort(terms)
	if len(terms) >= r.Vouch {
		p.vouched = terms[len(terms)-r.Vouch]
		p.isInterrupted = terms[len(terms)-1] > p.vouched
	}
	if len(terms) >= r.WriteQuorum {
		p.complete = max(terms[len(terms)-r.WriteQuorum], r.minTerm)
	}
	return p
}

// findWitnessedTerm returns the highest term of b+1 members that have kept their terms. It overwrites reports.
// It is below a complete floor only if voters of that floor's bound have lost their disks since.
func (r rules) findWitnessedTerm(reports []wire.TermReport) uint64 {
	return r.measureProgress(slices.DeleteFunc(reports, func(report wire.TermReport) bool { return report.State == wire.TermLost })).vouched
}

// selectNextTerm returns the term that every member should have next, on the way to target.
func (p progress) selectNextTerm(target uint64) uint64 {
	if p.complete == 0 {
		return p.vouched
	}
	return max(p.vouched, p.complete, min(target, p.complete+1))
}

// findFloor returns a term above every term that existed when the first of reports was requested.
//
// Enough sources include a correct member of every write quorum. If they report at most t, no write quorum
// had t+1, so t+2 did not exist. The bound t is at most one above the vouched term, so liars cannot inflate it.
func (r rules) findFloor(reports []wire.TermReport) (floor uint64, isFound bool) {
	vouched := max(r.measureProgress(reports).vouched, r.minTerm)
	for _, bound := range []uint64{vouched, vouched + 1} {
		var countByState [wire.TermFloored + 1]int
		for _, report := range reports {
			if report.Term <= bound {
				countByState[report.State]++
			}
		}
		if r.HasEnoughSources(countByState[wire.TermFloored], countByState[wire.TermKept]) {
			return bound + floorDistance, true
		}
	}
	return 0, false
}
