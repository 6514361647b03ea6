package simulation

import (
	"testing"

	"github.com/anishathalye/porcupine"

	"pickett.example/maskstore/internal/protocol/wire"
)

// checkConflictWithAnEvictedBase builds a linearizable history: a write of kind creates the record and never ends,
// a creation conflicts with it, and a blind deletion takes it as its base and evicts its entry.
func checkConflictWithAnEvictedBase(t *testing.T, kind operationKind, created wire.Version) {
	deleted := wire.Version{Counter: 2}
	r := &record{writes: []write{{created, []byte("value")}, {deleted, tombstonePrefix}}}
	r.ballots.tables = map[wire.TableDigest][]byte{} // The record uses ballots.
	r.ballots.hasHorizon = true
	r.ballots.successorETags = map[wire.Version][]wire.Version{created: {deleted}}
	r.beginAccess(kind).version = created
	r.endAccess(r.beginAccess(kindConditionalWrite), wire.Version{})
	r.endAccess(r.beginAccess(kindWrite), deleted)
	r.markEffective(deleted)
	if result := r.checkHistory(); result != porcupine.Ok {
		t.Errorf("result is %s, expected %s", result, porcupine.Ok)
	}
}

func TestUnfinishedWriteExplainsAConflictAfterItsEviction(t *testing.T) {
	t.Run("blind", func(t *testing.T) { checkConflictWithAnEvictedBase(t, kindWrite, wire.Version{Counter: 1}) })
	t.Run("conditional", func(t *testing.T) { // checker-3
		checkConflictWithAnEvictedBase(t, kindConditionalWrite, wire.Version{}.NextSlot())
	})
}
