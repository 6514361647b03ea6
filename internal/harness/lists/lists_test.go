package lists

import (
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
)

func getVersion(counter, sequence uint64) wire.Version {
	return wire.Version{Counter: counter, Sequence: sequence}
}

// newHistory has a batch of three patches, of which one has an unknown outcome, beside one that is refused.
func newHistory() []*Operation {
	return []*Operation{
		{Kind: Replace, ID: 1, Call: 0, Return: 1, Version: getVersion(1, 0)},
		{Kind: Append, ID: 2, After: 1, Call: 2, Return: 5, Version: getVersion(1, 1)},
		{Kind: Append, ID: 3, Call: 2, Return: 5, Version: getVersion(1, 1)},
		{Kind: Append, ID: 4, Call: 2, Return: 3, Outcome: Unknown},
		{Kind: Append, ID: 5, After: 1, Call: 2, Return: 5, Outcome: Conflict},
		{Kind: Read, Call: 6, Return: 7, Version: getVersion(1, 1), List: []uint64{1, 2, 4, 3}},
		{Kind: Delete, ID: 6, Call: 8, Return: 9, Version: getVersion(2, 0)},
		{Kind: Append, ID: 7, Call: 10, Return: 11, Outcome: NotFound},
	}
}

func TestCheckRejectsEachKindOfViolation(t *testing.T) {
	if err := Check(newHistory()); err != nil {
		t.Fatal(err)
	}
	for name, corrupt := range map[string]func(h []*Operation){
		"lost entry":             func(h []*Operation) { h[5].List = []uint64{1, 2, 4} },
		"repeated entry":         func(h []*Operation) { h[5].List = []uint64{1, 2, 4, 3, 4} },
		"refused entry":          func(h []*Operation) { h[4].After, h[5].List = 3, []uint64{1, 2, 3, 5} },
		"unavailable entry":      func(h []*Operation) { h[3].Outcome = Unavailable },
		"invented entry":         func(h []*Operation) { h[5].List = []uint64{1, 2, 3, 9} },
		"ignored test":           func(h []*Operation) { h[5].List = []uint64{1, 3, 2} },
		"late version":           func(h []*Operation) { h[2].Version, h[2].Return = getVersion(1, 2), 8 },
		"stale read":             func(h []*Operation) { h[5].Version, h[5].List = getVersion(1, 0), []uint64{1} },
		"patch after its batch":  func(h []*Operation) { h[2].Call, h[2].Return = 6, 7 },
		"conflict with no cause": func(h []*Operation) { h[4].Call, h[4].Return = 1, 1 },
		"absence with no delete": func(h []*Operation) { h[6].Outcome, h[6].Version = Unavailable, wire.Version{} },
		"diverging lists": func(h []*Operation) {
			h[7] = &Operation{Kind: Read, Call: 6, Return: 7, Version: getVersion(1, 1), List: []uint64{1, 2, 3, 4}}
		},
	} {
		operations := newHistory()
		corrupt(operations)
		if Check(operations) == nil {
			t.Errorf("%s: the history passes", name)
		}
	}
}
