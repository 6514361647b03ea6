package repair

import (
	"testing"

	"pickett.example/maskstore/internal/wire"
)

func TestClaimIsFalseOnlyIfEveryVersionFromItUpIsExcluded(t *testing.T) {
	between := wire.Version{Counter: 1, UnixNano: 1}
	for _, test := range []struct {
		name, states, contents string
		claim                  wire.Version
		expected               bool
	}{
		{"x+1 recovering sources exclude it", "rrrrrr---", "111111---", version2, true},
		{"x sources include an old disk", "raaaa----", "11111----", version2, false},
		{"an incomplete member excludes nothing", "rrrrri---", "111111---", version2, false},
		{"members hold it as pending", "rrrrrrr--", "11111pp--", version2, false},
		{"a higher version may be at a quorum", "rrrrrrr--", "11111pp--", between, false},
		{"the higher version is excluded too", "rrrrrrr--", "111111p--", between, true},
		{"the claim is merely old", "aaaaaaaaa", "222222222", version1, false},
		{"the claim is that no record exists", "aaaaaaaaa", "000000000", wire.Version{}, false},
	} {
		replies := parseListings(test.states, test.contents)
		for _, reply := range replies {
			if reply != nil && len(reply.Control.Entries) > 0 {
				reply.Committed, reply.Versions = reply.Control.Entries[0].Committed, reply.Control.Entries[0].Pending
			}
		}
		if actual := areAllExcluded(test.claim, replies, newRule(t, 2, 9, true)); actual != test.expected {
			t.Errorf("%s: result is %t, expected %t", test.name, actual, test.expected)
		}
	}
}
