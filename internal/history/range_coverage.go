package history

import (
	"maps"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// RangeCoverage is an archive's coverage for the selected records in each of some ranges.
type RangeCoverage struct {
	Ranges wire.RecordRanges `json:"ranges"`
	// Covered and IsCurrent are as in a Page.
	Covered   []Interval `json:"covered,omitempty"`
	IsCurrent bool       `json:"is_current,omitempty"`
}

// EndsAfter reports whether the last of the ascending periods reaches a time.
func EndsAfter(periods []Interval, at time.Time) bool {
	return len(periods) > 0 && !periods[len(periods)-1].To.Before(at)
}

// GroupRanges takes the covered periods by range index, and the time from which they are current.
func GroupRanges(byRange map[int][]Interval, calledAt time.Time) (groups []RangeCoverage) {
	for _, rangeIndex := range slices.Sorted(maps.Keys(byRange)) {
		covered := byRange[rangeIndex]
		index := slices.IndexFunc(groups, func(group RangeCoverage) bool { return slices.Equal(group.Covered, covered) })
		if index < 0 {
			index = len(groups)
			groups = append(groups, RangeCoverage{Covered: covered, IsCurrent: EndsAfter(covered, calledAt)})
		}
		groups[index].Ranges.Add(rangeIndex)
	}
	return groups
}

// MergeCoverage returns the periods in which, for each of the selected ranges, some archive covers that range.
// A range without any element in coverages is never covered.
func MergeCoverage(coverages []RangeCoverage, selected wire.RecordRanges) (merged Page) {
	for position, rangeIndex := range selected.ListIndexes() {
		var covered []Interval
		isCurrent := false
		for _, coverage := range coverages {
			if coverage.Ranges.Contains(rangeIndex) {
				covered = append(covered, coverage.Covered...)
				isCurrent = isCurrent || coverage.IsCurrent
			}
		}
		covered = JoinIntervals(covered)
		if position == 0 {
			merged = Page{Covered: covered, IsCurrent: isCurrent}
		}
		merged.Covered = IntersectIntervals(merged.Covered, covered)
		merged.IsCurrent = merged.IsCurrent && isCurrent
	}
	return merged
}

// IntersectIntervals takes and returns ascending intervals that do not overlap.
func IntersectIntervals(a, b []Interval) (common []Interval) {
	for len(a) > 0 && len(b) > 0 {
		if b[0].To.Before(a[0].To) {
			a, b = b, a
		}
		from := a[0].From
		if b[0].From.After(from) {
			from = b[0].From
		}
		if from.Before(a[0].To) {
			common = append(common, Interval{From: from, To: a[0].To})
		}
		a = a[1:]
	}
	return common
}
