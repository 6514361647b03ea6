package verdict

import (
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
)

func TestStableCopyNeedsCommittersAndEnoughSources(t *testing.T) {
	// The first member is the target. See parseListings.
	for name, test := range map[string]struct {
		states, contents string
		expected         wire.Version
	}{
		"all agree":                         {"iaaaaaaaaa", "0111111111", version1},
		"b members list a higher version":   {"iaaaaaaaaa", "0221111111", version1},
		"b+1 members list a higher version": {"iaaaaaaaaa", "0222111111", version2},
		"a pending version is excluded":     {"iaaaaaaaaa", "0pppp11111", version1},
		"a pending version may be chosen":   {"iaaaaaaaaa", "0ppppp1111", wire.Version{}},
		"pending holders do not commit":     {"iaaaaaaaaa", "022p111111", version1},
		"an incomplete member has no vote":  {"iaaiaaaaaa", "0222111111", version1},
		"a recovering member has no vote":   {"iaaraaaaaa", "0222111111", version1},
		"an undecided member has no vote":   {"iaauaaaaaa", "0222111111", version1},
	} {
		rule := newRule(t, 2, 10, false)
		page := CompareListings(parseListings(test.states, test.contents), 0, rule)
		var actual wire.Version
		for _, found := range page.Differences {
			if found.Stable.Version != nil {
				actual = *found.Stable.Version
			}
		}
		if actual != test.expected {
			t.Errorf("%s: the stable version is %v, expected %v", name, actual, test.expected)
		}
	}
}

// Only a read can tell whether the target must discard the version that a recovery may have dropped.
func TestUnconfirmedVersionOfTheTargetNeedsARead(t *testing.T) {
	listings := parseListings("iaaaaaaaaa", "p111111111")
	listings[0].Control.Entries[0].Committed = wire.Version{}
	rule := newRule(t, 2, 10, false)
	rule.IsCatchUp, rule.FollowsRecovery = true, true
	found := CompareListings(listings, 0, rule).Differences[0]
	if found.Unconfirmed != version2 || found.Stable.Version != nil {
		t.Errorf("the difference is %+v, expected an unconfirmed version and no stable one", found)
	}
}
