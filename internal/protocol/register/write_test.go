package register

import (
	"math"
	"testing"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

func startStoring(t *testing.T) *fixture {
	return startFixture(t, NewStore(wire.RecordID{}, StoreOptions{Version: makeVersion(2), Value: makeValue(2)}), 5, 0)
}

// startQuery starts the first round of a plain write.
func startQuery(t *testing.T, options PrepareOptions, unreachable ...int) (*fixture, *Prepare) {
	options.AllowsShared = true
	options.Minimum.Nonce = ownNonce
	prepare := NewPrepare(wire.RecordID{}, options)
	return startFixture(t, prepare, 9, 0, unreachable...), prepare
}

func makeQueryReply(counter uint64) wire.Reply {
	return wire.Reply{Counter: counter, Promise: makeBallot(0, 0)}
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
	f, prepare := startQuery(t, PrepareOptions{})
	f.answer(wire.KindQuery, makeQueryReply(math.MaxUint64), 0, 1)
	f.answer(wire.KindQuery, makeQueryReply(1), 2, 3, 4, 5)
	f.tick() // No wait may be what delays the result.
	f.checkDone(false)
	f.answer(wire.KindQuery, makeQueryReply(1), 6)
	f.tick() // The two other members do not answer.
	if result := prepare.Result(); !result.IsPromised || result.Counter != 1 {
		t.Errorf("result is %+v, expected a ballot and counter 1", result)
	}
}

func TestWriteGetsNoBallotWhileQuorumIsUnreachable(t *testing.T) {
	f, _ := startQuery(t, PrepareOptions{}, 6, 7, 8)
	f.answer(wire.KindQuery, makeQueryReply(1), 0, 1, 2, 3, 4, 5)
	f.checkDone(false)
	f.unreachable.Remove(6)
	f.tick()
	f.tick()
	f.answer(wire.KindQuery, makeQueryReply(1), 6)
	f.checkDone(true)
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
	f, _ := startQuery(t, PrepareOptions{})
	f.answer(wire.KindQuery, makeQueryReply(1), 0, 1, 2)
	f.tick()
	f.tick()
	f.checkUnanswered(wire.KindQuery, 0, 1, 2, 3, 4, 5, 6, 7, 8)
	f.answer(wire.KindQuery, makeQueryReply(1), 0, 1, 2, 3, 4, 5)
	f.checkDone(false)
	f.answer(wire.KindQuery, makeQueryReply(1), 6)
	f.checkDone(true)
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

func TestLongPendingListsRequestPruning(t *testing.T) {
	for _, isPruned := range []bool{false, true} {
		f, prepare := startQuery(t, PrepareOptions{IsPruned: isPruned})
		reply := makeQueryReply(0)
		reply.PendingCount = pruningThreshold + 1
		f.answer(wire.KindQuery, reply, 0, 1, 2, 3, 4, 5, 6)
		if result := prepare.Result(); result.NeedsPruning == isPruned || result.IsPromised != isPruned {
			t.Errorf("IsPruned=%t: result is %+v", isPruned, result)
		}
	}
}
