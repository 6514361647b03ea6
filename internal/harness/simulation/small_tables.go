package simulation

import (
	"fmt"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/requesttable"
)

// The counts of the seeds that exceed the capacity of a request table.
const (
	CountEvictedSuccesses = "ballots: repeated requests acknowledged after their eviction"
	CountFullTables       = "ballots: requests refused by a full table"
)

const smallTableRepetitionRounds = 4

// errSuccessWithoutETag leaves a copy open in the history, which needs an ETag. checkEvictedOutcomes judges it instead.
var errSuccessWithoutETag = fmt.Errorf("the request has taken effect, but its entry was evicted: %w", errExplained)

func (s *simulation) drawSmallCapacity() requesttable.Capacity {
	return requesttable.Capacity{EntryCount: 1 + s.random.IntN(4), RetainedCount: 4 + s.random.IntN(20)}
}

func (s *simulation) hasSmallTables() bool { return s.tableCapacity != requesttable.Capacity{} }

// mayForgetRequests reports whether r has a new generation, or an entry of r can have expired by some writer's clock.
func (s *simulation) mayForgetRequests(r *record) bool {
	mayExpire := s.queues.hasDivergentClocks || s.now > requesttable.Retention-time.Minute
	return s.getGeneration(r) != 0 || (r.ballots.hasHorizon && mayExpire)
}

// checkEvictedOutcomes requires that a value of an applied request was used, and that no value of a replaced one has taken effect.
func (s *simulation) checkEvictedOutcomes(r *record, request *repetition) {
	if len(request.evictedOutcomes) == 0 || s.mayForgetRequests(r) {
		return
	}
	hasEffect := slices.ContainsFunc(request.entries, func(entry *access) bool { return r.hasTakenEffect(entry.version) })
	// An unconditional write that evicts the entry of its base leaves no other trace of that base.
	wasBase := slices.ContainsFunc(request.entries, func(entry *access) bool {
		return !entry.version.IsZero() && slices.Contains(r.ballots.usedBases, entry.version)
	})
	hasConflict := request.hasResult && request.result.IsZero()
	for _, outcome := range request.evictedOutcomes {
		isJustified := !hasEffect
		if outcome == requesttable.Applied {
			isJustified = hasEffect || wasBase
		}
		if hasConflict || !isJustified {
			s.reportViolation(ViolationRepeatedRequest, "an evicted request of %v has the outcome %d; effect: %t, conflict: %t",
				r, outcome, hasEffect, hasConflict)
		}
	}
}

// expandTable returns the whole form of a table that some earlier table of r can expand, and any other as it is.
func (r *record) expandTable(table []byte) []byte {
	if !requesttable.IsAbbreviated(table) {
		return table
	}
	for _, earlier := range r.ballots.tables {
		if expanded, err := requesttable.NewReference(earlier).ExpandTable(table); err == nil {
			return expanded
		}
	}
	return table
}
