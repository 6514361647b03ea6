package register

import (
	"math"
	"testing"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// newWrite returns a write that fails the test unless it seals exactly expectedCounter, at most once.
func newWrite(t *testing.T, expectedCounter uint64, options WriteOptions) *Write {
	isSealed := false
	options.Seal = func(counter uint64) (wire.Version, []byte) {
		if isSealed || counter != expectedCounter {
			t.Fatalf("Seal(%d) after isSealed=%t, expected one call with %d", counter, isSealed, expectedCounter)
		}
		isSealed = true
		return makeVersion(max(counter, 1)), makeValue(counter)
	}
	return NewWrite(wire.RecordID{}, options)
}

func startStoring(t *testing.T) *fixture {
	f := startFixture(t, newWrite(t, 2, WriteOptions{}), 5, 0)
	f.answer(wire.KindQuery, wire.Reply{Counter: 1}, 0, 1, 2, 3, 4, 5, 6)
	return f
}

func TestWriteCommitsAtWriteQuorum(t *testing.T) {
	f := startStoring(t)
	f.answer(wire.KindStore, wire.Reply{}, 0, 1, 2, 3, 4, 5)
	f.checkDone(false)
	f.checkUnanswered(wire.KindCommit)
	f.answer(wire.KindStore, wire.Reply{}, 6)
	f.checkDone(true)
	f.checkUnanswered(wire.KindCommit, 0, 1, 2, 3, 4, 5, 6, 7, 8)
}

func TestWriteIgnoresInflatedCounters(t *testing.T) {
	f := startFixture(t, newWrite(t, 2, WriteOptions{}), 5, 0)
	f.answer(wire.KindQuery, wire.Reply{Counter: math.MaxUint64}, 0, 1)
	f.answer(wire.KindQuery, wire.Reply{Counter: 1}, 2, 3, 4, 5)
	f.checkUnanswered(wire.KindStore)
	f.answer(wire.KindQuery, wire.Reply{Counter: 1}, 6)
	f.checkUnanswered(wire.KindStore, 0, 1, 2, 3, 4, 5, 6, 7, 8)
}

func TestWriteStoresNothingAtTheMaximumCounter(t *testing.T) {
	write := newWrite(t, 1, WriteOptions{})
	f := startFixture(t, write, 5, 0)
	f.answer(wire.KindQuery, wire.Reply{Counter: math.MaxUint64}, 0, 1, 2, 3, 4, 5, 6)
	f.checkDone(true)
	f.checkUnanswered(wire.KindStore)
	if !write.Result().IsCounterExhausted || write.MayTakeEffect() {
		t.Errorf("result is %+v, expected IsCounterExhausted and no version", write.Result())
	}
}

func TestWriteStoresNothingWhileQuorumIsUnreachable(t *testing.T) {
	write := newWrite(t, 2, WriteOptions{})
	f := startFixture(t, write, 9, 0, 6, 7, 8)
	f.answer(wire.KindQuery, wire.Reply{Counter: 1}, 0, 1, 2, 3, 4, 5)
	if write.MayTakeEffect() {
		t.Fatal("the write may take effect although 3 of 9 members are unreachable")
	}
	f.unreachable.Remove(6)
	f.tick()
	f.tick()
	f.answer(wire.KindQuery, wire.Reply{Counter: 1}, 6)
	f.checkUnanswered(wire.KindStore, 0, 1, 2, 3, 4, 5, 6)
}

func TestExpiredAcknowledgementsAreRenewedWithoutValue(t *testing.T) {
	f := startStoring(t)
	f.answer(wire.KindStore, wire.Reply{}, 0, 1, 2, 3, 4, 5)
	f.now += quorum.AckWindow
	f.answer(wire.KindStore, wire.Reply{}, 6)
	f.checkDone(false)
	f.answer(wire.KindFetch, makeReport(1, 2), 0, 1, 2, 3, 4, 5)
	f.answer(wire.KindFetch, makeReport(0), 6) // its disk was lost
	f.checkDone(false)
	f.checkUnanswered(wire.KindStore, 6, 7, 8)
	f.answer(wire.KindStore, wire.Reply{}, 6)
	f.checkDone(true)
}

func TestValueIsNotResentToAMemberWithAHigherCommit(t *testing.T) {
	f := startStoring(t)
	f.answer(wire.KindStore, wire.Reply{}, 0, 1, 2, 3, 4, 5)
	f.now += quorum.AckWindow
	f.answer(wire.KindStore, wire.Reply{}, 6)
	f.now += quorum.AckWindow // On a slow link, the replies expire too.
	f.answer(wire.KindFetch, makeReport(3), 0, 1, 2)
	f.checkUnanswered(wire.KindStore, 7, 8)
	f.answer(wire.KindFetch, makeReport(3), 0, 1)
	f.checkUnanswered(wire.KindFetch, 2, 3, 4, 5, 6)
	f.answer(wire.KindFetch, makeReport(3), 2)
	f.checkDone(true)
}

func TestStalledStoreAsksItsHoldersAgain(t *testing.T) {
	f := startStoring(t)
	f.answer(wire.KindStore, wire.Reply{}, 0, 1, 2, 3, 4, 5)
	f.now += quorum.AckWindow
	f.answer(wire.KindStore, wire.Reply{Status: wire.StatusRecovering}, 6, 7, 8)
	f.checkUnanswered(wire.KindFetch, 0, 1, 2, 3, 4, 5)
}

func TestStalledQueryAsksEveryMemberAgainAndCountsEachOnce(t *testing.T) {
	f := startFixture(t, newWrite(t, 2, WriteOptions{}), 9, 0)
	f.answer(wire.KindQuery, wire.Reply{Counter: 1}, 0, 1, 2)
	f.tick()
	f.tick()
	f.checkUnanswered(wire.KindQuery, 0, 1, 2, 3, 4, 5, 6, 7, 8)
	f.answer(wire.KindQuery, wire.Reply{Counter: 1}, 0, 1, 2, 3, 4, 5)
	f.checkUnanswered(wire.KindStore)
	f.answer(wire.KindQuery, wire.Reply{Counter: 1}, 6)
	f.checkUnanswered(wire.KindStore, 0, 1, 2, 3, 4, 5, 6, 7, 8)
}

func TestEpochChangeDiscardsRepliesAndKeepsVersion(t *testing.T) {
	f := startStoring(t)
	f.answer(wire.KindStore, wire.Reply{}, 0, 1, 2, 3, 4, 5)
	f.group.Map.Epoch++
	f.operation.Start(f.now, f.group)
	f.answer(wire.KindStore, wire.Reply{}, 6, 7, 8) // requests of the old epoch
	f.answer(wire.KindStore, wire.Reply{}, 0, 1, 2, 3, 4, 5)
	f.checkDone(false)
	f.answer(wire.KindStore, wire.Reply{}, 6)
	f.checkDone(true)
}

func TestWriteIsSupersededOnlyOnCorrectMembersWord(t *testing.T) {
	for supersededCount, expected := range []bool{false, false, false, true} {
		write := NewWrite(wire.RecordID{}, WriteOptions{Version: makeVersion(1), Value: makeValue(1)})
		f := startFixture(t, write, 5, 0)
		for member := range 7 {
			f.answer(wire.KindStore, wire.Reply{Superseded: member < supersededCount}, member)
		}
		if f.checkDone(true); write.Result().IsSuperseded != expected {
			t.Errorf("with %d superseded replies, IsSuperseded is %t", supersededCount, !expected)
		}
	}
}

func TestLongPendingListsRequestPruning(t *testing.T) {
	for _, isPruned := range []bool{false, true} {
		write := newWrite(t, 1, WriteOptions{IsPruned: isPruned})
		f := startFixture(t, write, 5, 0)
		f.answer(wire.KindQuery, wire.Reply{PendingCount: pruningThreshold + 1}, 0, 1, 2, 3, 4, 5, 6)
		if write.Result().NeedsPruning == isPruned || write.MayTakeEffect() != isPruned {
			t.Errorf("IsPruned=%t: result is %+v", isPruned, write.Result())
		}
	}
}
