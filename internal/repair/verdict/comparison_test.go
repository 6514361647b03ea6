package verdict

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

var (
	version1 = wire.Version{Counter: 1}
	version2 = wire.Version{Counter: 2}
)

func newRule(t rapid.TB, faults, groupSize int, allowsRecovering bool) SourceRule {
	thresholds, err := quorum.NewThresholds(faults, groupSize)
	if err != nil {
		t.Fatal(err)
	}
	return SourceRule{Thresholds: thresholds, AllowsRecovering: allowsRecovering}
}

func newListing(state wire.State, hasMore bool, entries ...wire.ListEntry) *wire.Reply {
	return &wire.Reply{Kind: wire.KindList, State: state, Control: &wire.ControlReply{Entries: entries, More: hasMore}}
}

// parseListings builds one member's listing of one record from each character of states and contents.
// A state is a (active), r (recovering), i (incomplete), u (active, but undecided on the record) or - (silent).
// A content is 0 (absent), 1 or 2 (that version committed), or p (version 1 committed and version 2 pending).
func parseListings(states, contents string) []*wire.Reply {
	listings := make([]*wire.Reply, len(states))
	for member, state := range states {
		if state == '-' {
			continue
		}
		listing := newListing(map[rune]wire.State{'r': wire.StateRecovering, 'i': wire.StateIncomplete}[state], false)
		entry := map[byte]wire.ListEntry{
			'1': {Committed: version1}, '2': {Committed: version2}, 'p': {Committed: version1, Pending: []wire.Version{version2}},
		}[contents[member]]
		if state == 'u' {
			entry.State = wire.StateRecovering
		}
		if contents[member] != '0' || state == 'u' {
			listing.Control.Entries = []wire.ListEntry{entry}
		}
		listings[member] = listing
	}
	return listings
}

func TestCompareListingsAppliesSourceRule(t *testing.T) {
	const current, needsRead, tooFewSources = "current", "needs a read", "too few sources"
	for _, test := range []struct {
		name, states, contents string // member 0 is the target
		allowsRecovering       bool
		expected               string
	}{
		{"x active sources agree", "raaaaa---", "111111---", false, current},
		{"x-1 active sources", "raaaa----", "11111----", false, tooFewSources},
		{"one of x sources is ahead", "raaaaa---", "11111p---", false, needsRead},
		{"the target is ahead of its sources", "raaaaa---", "p11001---", false, current},
		{"a pending version does not cover a committed one", "raaaaa---", "p22222---", false, needsRead},
		{"a source abstains on an undecided record", "raaaau---", "111111---", false, needsRead},
		{"absence counts", "raaaaaaa-", "00000022-", false, current},
		{"recovering sources do not count at first", "rrrrrrrrr", "111111111", false, tooFewSources},
		{"x+1 recovering sources, the target included", "rrrrrr---", "111111---", true, current},
		{"an old disk with lagging and lying members", "raaaa----", "11111----", true, tooFewSources},
		{"a wiped target beside an old disk", "iraaaa---", "111111---", true, tooFewSources},
		{"incomplete members are never sources", "rrrrriiii", "111111111", true, tooFewSources},
		{"b sources differ", "rrrrrrrr-", "111111pp-", true, current},
		{"b+1 sources differ", "rrrrrrrrr", "111111ppp", true, needsRead},
	} {
		t.Run(test.name, func(t *testing.T) {
			actual := tooFewSources
			if page := CompareListings(parseListings(test.states, test.contents), 0, newRule(t, 2, 9, test.allowsRecovering)); page != nil {
				actual = map[int]string{0: current, 1: needsRead}[len(page.Differences)]
			}
			if actual != test.expected {
				t.Errorf("record is %q, expected %q", actual, test.expected)
			}
		})
	}
}

func TestCompareListingsNamesVouchedVersions(t *testing.T) {
	for contents, expected := range map[string][]wire.Version{"111111ppp": {version2}, "11111pp--": nil, "011pp2---": {version1, version2}} {
		states := "rrrrrrrrr"[:len(contents)-countSilent(contents)] + "---"[:countSilent(contents)]
		page := CompareListings(parseListings(states, contents), 0, newRule(t, 2, 9, true))
		if actual := page.Differences[0].Vouched; !slices.Equal(actual, expected) {
			t.Errorf("contents %s: vouched versions are %v, expected %v", contents, actual, expected)
		}
	}
}

func countSilent(contents string) int { return len(contents) - len(strings.TrimRight(contents, "-")) }

// Whatever b members list, and however the pages end, a completed write that the target lacks
// is reported if it lies in the compared range. With recovering sources, one more disk may be old.
func TestCompareListingsNeverHidesCompletedWrite(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		faults := rapid.IntRange(1, 3).Draw(t, "faults")
		rule := newRule(t, faults, 4*faults+1+rapid.IntRange(0, 2).Draw(t, "spareCount"), rapid.Bool().Draw(t, "allowsRecovering"))
		indexes := make([]int, rule.GroupSize)
		for index := range indexes {
			indexes[index] = index
		}
		holders := rapid.Permutation(indexes).Draw(t, "holders")[:rule.WriteQuorum]
		faulty := rapid.Permutation(indexes).Draw(t, "faulty")
		liars, oldDisk, target := faulty[:faults], faulty[faults], faulty[faults+rapid.IntRange(0, 1).Draw(t, "target")]
		record := wire.RecordID{15: 5}

		listings := make([]*wire.Reply, rule.GroupSize)
		for member := range listings {
			if member != target && rapid.IntRange(0, 4).Draw(t, "isSilent") == 0 {
				continue
			}
			state := rapid.SampledFrom([]wire.State{wire.StateActive, wire.StateActive, wire.StateRecovering}).Draw(t, "state")
			entry := wire.ListEntry{Record: record, Committed: version1}
			switch {
			case member == oldDisk:
				state = wire.StateRecovering
			case member == target && slices.Contains(holders, member):
				state = wire.StateIncomplete
			case slices.Contains(holders, member) && !slices.Contains(liars, member):
				entry.Pending = []wire.Version{version2}
			}
			entries := []wire.ListEntry{{Record: wire.RecordID{15: 1}}, entry}
			length := rapid.SampledFrom([]int{1, 2, 2, 2}).Draw(t, "pageLength")
			listings[member] = newListing(state, length < len(entries), entries[:length]...)
		}
		page := CompareListings(listings, target, rule)
		if page != nil && page.End.Compare(record) >= 0 && !slices.ContainsFunc(page.Differences, func(found Difference) bool { return found.Record == record }) {
			t.Fatalf("the record counts as current on target %d", target)
		}
	})
}

func TestCompareListingsIgnoresShortPagesOfLiars(t *testing.T) {
	listings := parseListings("raaaaaaaa", "111111111")
	for _, liar := range []int{1, 2} {
		listings[liar] = newListing(wire.StateActive, true, wire.ListEntry{Record: wire.RecordID{15: 1}, Committed: version2})
	}
	rule := newRule(t, 2, 9, false)
	if page := CompareListings(listings, 0, rule); page.End != LastRecordID {
		t.Errorf("page ends at %v, expected the end of the partition", page.End)
	}
	clear(listings[6:])
	if page := CompareListings(listings, 0, rule); page.IsFull {
		t.Errorf("the liars end the page at %v, expected the scan to wait for more sources", page.End)
	}
}

func TestCompareSummariesSkipsSourcesWithUndecidedRecords(t *testing.T) {
	row := SummaryRow{{State: wire.StateRecovering}, {}, {}, {}, {}, {UndecidedCount: 1}, nil, nil, nil}
	rule := newRule(t, 2, 9, false)
	if equal, replied := row.CompareWith(row[0]); rule.IsEnough(equal) || !rule.IsEnough(replied) {
		t.Errorf("tallies are %+v and %+v, expected enough sources for a scan but not for the shortcut", equal, replied)
	}
}
