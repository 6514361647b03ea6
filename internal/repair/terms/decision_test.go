package terms

import (
	"math"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

var defaultThresholds = quorum.Thresholds{Faults: 2, GroupSize: 10, WriteQuorum: 8, Vouch: 3, Exclusion: 5}

func repeatReport(count int, state wire.TermState, term uint64) []wire.TermReport {
	return slices.Repeat([]wire.TermReport{{State: state, Term: term}}, count)
}

func TestFindFloor(t *testing.T) {
	const floored, kept, lost = wire.TermFloored, wire.TermKept, wire.TermLost
	for name, test := range map[string]struct {
		reports  []wire.TermReport
		minTerm  uint64
		expected uint64 // 0 if there is no floor
	}{
		"x members with a floor":       {repeatReport(5, floored, 7), 1, 9},
		"fewer than x":                 {repeatReport(4, floored, 7), 1, 0},
		"x members, one restarted":     {append(repeatReport(4, floored, 7), repeatReport(1, kept, 7)...), 1, 0},
		"x+1 restarted members":        {repeatReport(6, kept, 7), 1, 9},
		"lost terms":                   {append(repeatReport(4, floored, 7), repeatReport(6, lost, 1)...), 1, 0},
		"an interrupted advance":       {append(repeatReport(3, floored, 7), repeatReport(2, floored, 8)...), 1, 10},
		"inflated terms among x":       {append(repeatReport(3, floored, 7), repeatReport(2, floored, 9)...), 1, 0},
		"inflated terms beside x":      {append(repeatReport(5, floored, 7), repeatReport(2, floored, math.MaxUint64)...), 1, 9},
		"terms below that of the map":  {repeatReport(5, floored, 7), 100, 102},
		"lost terms below the minimum": {repeatReport(10, lost, 1), 100, 0},
	} {
		actual, isFound := rules{defaultThresholds, test.minTerm}.findFloor(test.reports)
		if actual != test.expected || isFound != (test.expected != 0) {
			t.Errorf("%s: findFloor returned %d and %t, expected %d", name, actual, isFound, test.expected)
		}
	}
}

func TestNextTermNeedsAWriteQuorumOfItsPredecessor(t *testing.T) {
	const state, target = wire.TermFloored, 9
	for name, test := range map[string]struct {
		reports  []wire.TermReport
		minTerm  uint64
		expected uint64
	}{
		"a write quorum":                    {repeatReport(8, state, 7), 1, 8},
		"one member fewer":                  {repeatReport(7, state, 7), 1, 7},
		"a member that lags":                {append(repeatReport(7, state, 7), repeatReport(1, state, 3)...), 1, 7},
		"inflated terms":                    {append(repeatReport(5, state, 7), repeatReport(2, state, 50)...), 1, 7},
		"the target is reached":             {repeatReport(10, state, target), 1, target},
		"the map's term on a write quorum":  {repeatReport(8, state, 7), 100, 100},
		"the map's term on too few members": {repeatReport(7, state, 7), 100, 7},
	} {
		actual := rules{defaultThresholds, test.minTerm}.measureProgress(test.reports).selectNextTerm(target)
		if actual != test.expected {
			t.Errorf("%s: selectNextTerm returned %d, expected %d", name, actual, test.expected)
		}
	}
}
