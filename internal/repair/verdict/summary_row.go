package verdict

import (
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// SummaryRow holds one partition's summary from each member, or nil where a member did not reply.
type SummaryRow []*wire.Summary

// IsFullyActive reports whether summary is that of an active partition without undecided records.
func IsFullyActive(summary *wire.Summary) bool {
	return summary.State == wire.StateActive && summary.UndecidedCount == 0
}

// IsIncomplete reports whether summary is that of a member that lacks the partition's data.
func IsIncomplete(summary *wire.Summary) bool { return summary.State == wire.StateIncomplete }

// NeedsCatchUp is the negation of IsFullyActive.
func NeedsCatchUp(summary *wire.Summary) bool { return !IsFullyActive(summary) }

// CompareWith counts the sources whose summary equals target, and the sources that replied at all.
func (r SummaryRow) CompareWith(target *wire.Summary) (equal, replied Tally) {
	for _, summary := range r {
		if summary == nil {
			continue
		}
		replied.Add(summary.State, true)
		// A source abstains on its undecided records, so its summary proves nothing. Its listing still counts.
		if isEqual := summary.Hash == target.Hash && summary.RecordCount == target.RecordCount; !isEqual || summary.UndecidedCount == 0 {
			equal.Add(summary.State, isEqual)
		}
	}
	return equal, replied
}

// IsOutvoted reports whether member is active and more than b sources have another summary.
func (r SummaryRow) IsOutvoted(member int, thresholds quorum.Thresholds) bool {
	if r[member] == nil || r[member].State != wire.StateActive {
		return false
	}
	equal, _ := r.CompareWith(r[member])
	return equal.DifferingCount > thresholds.Faults
}

// CountPopulated returns the number of members that report records.
func (r SummaryRow) CountPopulated() int {
	return r.CountMatches(func(summary *wire.Summary) bool { return summary.RecordCount > 0 })
}

// CountReplies returns the number of members that have sent a summary.
func (r SummaryRow) CountReplies() int {
	return r.CountMatches(func(*wire.Summary) bool { return true })
}

// CountMatches returns the number of summaries that match.
func (r SummaryRow) CountMatches(matches func(*wire.Summary) bool) (count int) {
	for _, summary := range r {
		if summary != nil && matches(summary) {
			count++
		}
	}
	return count
}

// AwaitsSources reports whether the row has too few sources for rule, and the missing members may supply them.
func (r SummaryRow) AwaitsSources(rule SourceRule) bool {
	_, replied := r.CompareWith(&wire.Summary{})
	possible := replied
	possible.ActiveCount += len(r) - r.CountReplies()
	return !rule.IsEnough(replied) && rule.IsEnough(possible)
}
