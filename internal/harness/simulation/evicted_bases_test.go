package simulation

import (
	"testing"

	"github.com/anishathalye/porcupine"

	"pickett.example/maskstore/internal/protocol/wire"
)

// newRecordWithAnEvictedBase builds a linearizable history: a write of kind creates the record and never ends,
// a creation conflicts with it, and a blind deletion takes it as its base and evicts its entry.
func newRecordWithAnEvictedBase(kind operationKind, created wire.Version) *record {
	deleted := wire.Version{Counter: 2}
	r := &record{writes: []write{{created, []byte("value")}, {deleted, tombstonePrefix}}}
	r.ballots.tables = map[wire.TableDigest][]byte{} // The record uses ballots.
	r.ballots.hasHorizon = true
	r.ballots.successorETags = map[wire.Version][]wire.Version{created: {deleted}}
	r.beginAccess(kind).version = created
	r.endAccess(r.beginAccess(kindConditionalWrite), wire.Version{})
	r.endAccess(r.beginAccess(kindWrite), deleted)
	r.markEffective(deleted)
	return r
}

func checkConflictWithAnEvictedBase(t *testing.T, kind operationKind, created wire.Version) {
	if result := newRecordWithAnEvictedBase(kind, created).checkHistory(); result != porcupine.Ok {
		t.Errorf("result is %s, expected %s", result, porcupine.Ok)
	}
}

func TestUnfinishedWriteExplainsAConflictAfterItsEviction(t *testing.T) {
	t.Run("blind", func(t *testing.T) { checkConflictWithAnEvictedBase(t, kindWrite, wire.Version{Counter: 1}) })
	t.Run("conditional", func(t *testing.T) { // checker-3
		checkConflictWithAnEvictedBase(t, kindConditionalWrite, wire.Version{}.NextSlot())
	})
}

// Each case removes one premise of the checker's second search.
func TestUnfinishedConditionalWriteExplainsNoOtherConflict(t *testing.T) {
	for name, removePremise := range map[string]func(r *record, unfinished, conflict *access){
		"no eviction":             func(r *record, _, _ *access) { r.ballots.hasHorizon = false },
		"no descendant":           func(r *record, _, _ *access) { r.ballots.successorETags = nil },
		"no effective descendant": func(r *record, _, _ *access) { r.ballots.effectiveETags = nil },
		"its condition is false":  func(_ *record, unfinished, _ *access) { unfinished.expected = wire.Version{Counter: 9} },
		"the conflict is earlier": func(_ *record, unfinished, conflict *access) { unfinished.startedAt = conflict.endedAt + 1 },
		"its call has failed": func(_ *record, unfinished, conflict *access) {
			unfinished.version, unfinished.expected, unfinished.endedAt = wire.Version{}, wire.Version{Counter: 9}, conflict.endedAt
		},
	} {
		r := newRecordWithAnEvictedBase(kindConditionalWrite, wire.Version{}.NextSlot())
		removePremise(r, r.history[0], r.history[1])
		if result := r.checkHistory(); result != porcupine.Illegal {
			t.Errorf("%s: result is %s, expected %s", name, result, porcupine.Illegal)
		}
	}
}
