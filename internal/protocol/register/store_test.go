package register

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

func startStore(t *testing.T, options StoreOptions) (*fixture, *Store) {
	options.Version, options.Value, options.Table = makeEdit(1, 1), makeValue(1), testTable
	store := NewStore(wire.RecordID{}, options)
	return startFixture(t, store, 9, 3), store
}

func TestExclusiveStoreIsAlwaysCommitted(t *testing.T) {
	f, store := startStore(t, StoreOptions{HighestRound: 5})
	f.group.Plan.OmitsSupersededCommit = true
	if request := f.restartOperation().findRequest(wire.KindStore); request.HighestRound != 5 || string(request.Table) != string(testTable) {
		t.Errorf("request is %+v, expected the highest round and the table", request)
	}
	f.answer(wire.KindStore, makePreemption(makeBallot(2, 1)), 7, 8)
	f.answer(wire.KindStore, wire.Reply{Superseded: true}, 0, 1, 2, 3, 4, 5, 6)
	if !store.Result().IsStored {
		t.Error("a write quorum has not stored the version")
	}
	f.checkUnanswered(wire.KindCommit, 0, 1, 2, 3, 4, 5, 6)
}

func TestStoreFailsOnceNoWriteQuorumRemains(t *testing.T) {
	f, store := startStore(t, StoreOptions{})
	f.answer(wire.KindStore, makePreemption(makeBallot(4, 1)), 0, 1, 2)
	f.checkDone(true)
	if result := store.Result(); result.IsStored || result.Contention.Highest != makeBallot(4, 1) {
		t.Errorf("result is %+v, expected a failure with the members' promise", result)
	}
}

func TestStoreThatNeedsFullMembersIsRepeatedAtOnceAsAWriteBack(t *testing.T) {
	f, _ := startStore(t, StoreOptions{})
	overloaded := wire.Reply{Status: wire.StatusOverloaded}
	f.answer(wire.KindStore, wire.Reply{}, 0, 1, 2, 3, 4, 5)
	f.answer(wire.KindStore, overloaded, 6, 7)
	f.checkUnanswered(wire.KindStore, 8) // It can still complete the write quorum.

	f.answer(wire.KindStore, overloaded, 8)
	f.checkUnanswered(wire.KindStore, 6, 7, 8)
	if !f.findRequest(wire.KindStore).IsWriteBack {
		t.Error("the repeated Store is no write-back")
	}
	f.answer(wire.KindStore, overloaded, 6, 7, 8)
	f.checkUnanswered(wire.KindStore)
}

func TestWaitForSlowMembersGrowsWithEachFailure(t *testing.T) {
	f, _ := startStore(t, StoreOptions{FailureCount: quickAttemptCount + 8})
	startedAt := f.now
	f.answer(wire.KindStore, makePreemption(makeBallot(4, 1)), 0, 1)
	f.answer(wire.KindStore, wire.Reply{}, 2, 3, 4, 5, 6)
	for !f.operation.IsDone() {
		f.tick()
	}
	if expected := f.group.Plan.HedgeDelay << 8; f.now-startedAt != expected {
		t.Errorf("the Store gave up after %v, expected %v", f.now-startedAt, expected)
	}
}

func TestReplacedValueReachesAWriteQuorumWithoutACommit(t *testing.T) {
	f, _ := startStore(t, StoreOptions{IsReplaced: true})
	if !f.findRequest(wire.KindStore).IsReplaced {
		t.Error("the request lacks IsReplaced")
	}
	f.answer(wire.KindStore, wire.Reply{}, 0, 1, 2, 3, 4, 5)
	f.checkDone(false)
	f.answer(wire.KindStore, wire.Reply{}, 6)
	f.checkDone(true)
	f.checkUnanswered(wire.KindCommit)
}

func TestStoresOfARecordWithReadersArriveTogether(t *testing.T) {
	for _, hasReaders := range []bool{false, true} {
		f, _ := startStore(t, StoreOptions{HasReaders: hasReaders})
		f.group.Plan.HedgeDelay = time.Second
		f.group.Plan.StoreOffsets = []time.Duration{8 * time.Millisecond, 4 * time.Millisecond, 4 * time.Millisecond, 0, 0, 0, 0, 0, 0}
		if f.restartOperation(); hasReaders {
			f.checkUnanswered(wire.KindStore, 3, 4, 5, 6, 7, 8)
			f.tick()
			f.checkUnanswered(wire.KindStore, 1, 2, 3, 4, 5, 6, 7, 8)
			f.tick()
		}
		f.checkUnanswered(wire.KindStore, 0, 1, 2, 3, 4, 5, 6, 7, 8)
	}
}
