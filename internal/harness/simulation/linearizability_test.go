package simulation

import (
	"testing"

	"github.com/anishathalye/porcupine"

	"pickett.example/maskstore/internal/protocol/wire"
)

func TestCheckHistoryDecidesKnownHistories(t *testing.T) {
	var none wire.Version
	imported, first, second, tombstone := wire.Version{UnixNano: 1}, wire.Version{Counter: 1}, wire.Version{Counter: 2}, wire.Version{Counter: 3}
	edit, otherEdit := wire.Version{Counter: 1, Sequence: 1}, wire.Version{Counter: 1, Sequence: 1, Digest: [32]byte{1}}
	writes := []write{{imported, nil}, {first, nil}, {second, nil}, {tombstone, tombstonePrefix}, {edit, nil}, {otherEdit, nil}}

	newGet := func(version wire.Version, startedAt int64) *access {
		return &access{kind: kindRead, version: version, startedAt: startedAt, endedAt: startedAt + 1}
	}
	newPut := func(version wire.Version, startedAt int64) *access {
		return &access{kind: kindWrite, version: version, startedAt: startedAt, endedAt: startedAt + 1}
	}
	newPutIf := func(expected, version wire.Version, startedAt, endedAt int64) *access {
		return &access{kind: kindConditionalWrite, expected: expected, version: version, startedAt: startedAt, endedAt: endedAt}
	}
	put := newPut(first, 1)
	for name, test := range map[string]struct {
		history  []*access
		expected porcupine.CheckResult
	}{
		"one winner":                       {[]*access{put, newPutIf(first, edit, 10, 20), newPutIf(first, none, 10, 20), newGet(edit, 30)}, porcupine.Ok},
		"unknown outcome, applied late":    {[]*access{put, newPutIf(first, edit, 10, 0), newGet(first, 20), newGet(edit, 30)}, porcupine.Ok},
		"unknown outcome, never applied":   {[]*access{put, newPutIf(first, edit, 10, 0), newPutIf(first, otherEdit, 20, 30)}, porcupine.Ok},
		"zero expected on a tombstone":     {[]*access{newPut(tombstone, 1), newPutIf(none, edit, 10, 20)}, porcupine.Ok},
		"import appears during the call":   {[]*access{newPutIf(none, edit, 10, 30), newGet(imported, 20), newGet(edit, 40)}, porcupine.Ok},
		"import was there before the call": {[]*access{newGet(imported, 1), newPutIf(none, edit, 10, 30)}, porcupine.Illegal},
		"two winners":                      {[]*access{put, newPutIf(first, edit, 10, 20), newPutIf(first, otherEdit, 10, 20)}, porcupine.Illegal},
		"conflict with an effect":          {[]*access{put, newPutIf(first, none, 10, 20), newGet(edit, 15)}, porcupine.Illegal},
		"conflict without a cause":         {[]*access{put, newPutIf(first, none, 10, 20), newPut(second, 30)}, porcupine.Illegal},
		"conflict on a tombstone":          {[]*access{newPut(tombstone, 1), newPutIf(none, none, 10, 20)}, porcupine.Illegal},
		"success with no effect":           {[]*access{put, newPutIf(first, edit, 10, 20), newGet(first, 30)}, porcupine.Illegal},
		"success on a changed record":      {[]*access{put, newPutIf(first, edit, 10, 30), newPut(second, 15), newGet(edit, 40)}, porcupine.Illegal},
		"zero expected on a value":         {[]*access{put, newPutIf(none, edit, 10, 20)}, porcupine.Illegal},
		"applied twice":                    {[]*access{newPutIf(none, edit, 10, 0), newGet(edit, 20), newPut(tombstone, 30), newGet(edit, 40)}, porcupine.Illegal},
		"stale read":                       {[]*access{put, newPut(second, 10), newGet(first, 20)}, porcupine.Illegal},
	} {
		r := &record{writes: writes, history: test.history, historyClock: 100}
		if actual := r.checkHistory(); actual != test.expected {
			t.Errorf("%s: result is %s, expected %s", name, actual, test.expected)
		}
	}
}

func TestCheckHistoryDecidesManyConcurrentWrites(t *testing.T) {
	const writeCount = 64
	r := &record{historyClock: 1000}
	for index := range int64(writeCount) {
		r.history = append(r.history, &access{kind: kindWrite, version: wire.Version{Counter: uint64(writeCount - index)}, startedAt: 1 + index, endedAt: 100 + index})
	}
	r.history = append(r.history, &access{kind: kindRead, version: r.history[0].version, startedAt: 200, endedAt: 201})
	if actual := r.checkHistory(); actual != porcupine.Ok {
		t.Errorf("result is %s, expected %s", actual, porcupine.Ok)
	}
	r.history = append(r.history, &access{kind: kindRead, version: r.history[1].version, startedAt: 202, endedAt: 203})
	if r.checkHistory() == porcupine.Ok {
		t.Error("a value that changed without a write is accepted")
	}
}

// The first two writes took effect against the order of their versions, as across a recovery, so the search in that order fails.
// Many slow reads overlap them, of which the full search would try every subset.
func TestCheckHistoryDecidesManyConcurrentReadsOfUnorderedWrites(t *testing.T) {
	const readCount = 40
	high, low := wire.Version{Counter: 2}, wire.Version{Counter: 1}
	r := &record{historyClock: 1000}
	addAccess := func(kind operationKind, version wire.Version, startedAt, endedAt int64) {
		r.history = append(r.history, &access{kind: kind, version: version, startedAt: startedAt, endedAt: endedAt})
	}
	addAccess(kindWrite, low, 1, 300)
	addAccess(kindWrite, high, 2, 301)
	for index := range int64(readCount) {
		addAccess(kindRead, low, 10+index, 400+index)
	}
	addAccess(kindRead, high, 100, 101)
	addAccess(kindRead, low, 500, 501)
	if actual := r.checkHistory(); actual != porcupine.Ok {
		t.Errorf("result is %s, expected %s", actual, porcupine.Ok)
	}
	addAccess(kindRead, high, 502, 503)
	if r.checkHistory() == porcupine.Ok {
		t.Error("a value that returned without a write is accepted")
	}
}

func TestUnfinishedWriteExplainsARefusalOnlyAsTheBaseOfALaterVersion(t *testing.T) {
	for isBase, expected := range map[bool]porcupine.CheckResult{true: porcupine.Ok, false: porcupine.Illegal} {
		unfinished, later := wire.Version{Counter: 1}, wire.Version{Counter: 2}
		r := &record{historyClock: 100, history: []*access{
			{kind: kindWrite, version: unfinished, startedAt: 1},
			{kind: kindConditionalWrite, startedAt: 2, endedAt: 3}, // It expects an absent record.
			{kind: kindWrite, version: later, startedAt: 4, endedAt: 5},
		}}
		r.writes = []write{{unfinished, []byte("unfinished")}, {later, []byte("later")}}
		r.ballots.hasHorizon = true
		if r.markEffective(later); isBase {
			r.ballots.successorETags = map[wire.Version][]wire.Version{unfinished: {later}}
		}
		if actual := r.checkHistory(); actual != expected {
			t.Errorf("isBase is %t: result is %s, expected %s", isBase, actual, expected)
		}
	}
}

func TestWriteWithoutAnEntryExplainsNoReadBeforeItsCall(t *testing.T) {
	for isReadEarlier, expected := range map[bool]porcupine.CheckResult{false: porcupine.Ok, true: porcupine.Illegal} {
		r, version := new(record), wire.Version{Counter: 1}
		read := r.beginAccess(kindRead)
		if isReadEarlier {
			r.endAccess(read, version)
		}
		r.historyClock++
		r.addBlindWrite(version, []byte("value"))
		if !isReadEarlier {
			r.endAccess(read, version)
		}
		if actual := r.checkHistory(); actual != expected {
			t.Errorf("isReadEarlier is %t: result is %s, expected %s", isReadEarlier, actual, expected)
		}
	}
}
