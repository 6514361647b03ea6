package simulation

import (
	"testing"

	"pickett.example/maskstore/internal/protocol/proposer"
	"pickett.example/maskstore/internal/protocol/wire"
)

// 0.6 listed-47
func TestOnlyAHorizonAboveItsAnchorExplainsAnEvictedEntry(t *testing.T) {
	s := newScript(t)
	below, horizon := wire.Version{Counter: 1}, wire.Version{Counter: 2}
	s.record.ballots.highestHorizon = horizon.Position()
	for name, test := range map[string]struct {
		request     proposer.Request
		lowestSeen  wire.Version
		isExplained bool
	}{
		"a call from before the eviction": {proposer.Request{}, below, true},
		"a call after the eviction":       {proposer.Request{}, horizon, false},
		"a copy with an earlier ETag":     {proposer.Request{ID: 1, Expected: below}, horizon, true},
		"a copy with the horizon's ETag":  {proposer.Request{ID: 1, Expected: horizon}, horizon, false},
		"an earlier ETag without an ID":   {proposer.Request{Expected: below}, horizon, false},
	} {
		if actual := s.mayLackEntry(s.record, test.request, test.lowestSeen.Position()); actual != test.isExplained {
			t.Errorf("%s: mayLackEntry = %t, expected %t", name, actual, test.isExplained)
		}
	}
}
