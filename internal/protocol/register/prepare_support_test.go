package register

import (
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
)

// startDoubtfulPrepare returns a Prepare whose write quorum includes a member that has not reported the base.
func startDoubtfulPrepare(t *testing.T, failureCount int) (*fixture, *Prepare) {
	f, prepare := startPrepare(t, PrepareOptions{FailureCount: failureCount})
	f.answer(wire.KindPrepare, makePromise(9, makeEdit(1, 5)), 0)
	f.answer(wire.KindPrepare, makePromise(9, makeEdit(1, 1)), 1, 2, 3, 4, 5, 6)
	f.checkDone(false)
	return f, prepare
}

func TestPrepareWaitsForTheSubstituteOfADoubtfulMember(t *testing.T) {
	f, prepare := startDoubtfulPrepare(t, 0)
	f.answer(wire.KindPrepare, makePromise(9, makeEdit(1, 1)), 7)
	if !prepare.Result().IsPromised {
		t.Error("the Prepare has not succeeded with the substitute")
	}
	f, prepare = startDoubtfulPrepare(t, 0)
	if f.tick(); !prepare.Result().IsPromised {
		t.Error("the Prepare has not succeeded after the hedge delay")
	}
}

func TestOnlyEarlyAttemptsFailIfTheSubstituteDeclines(t *testing.T) {
	for failureCount, expected := range map[int]bool{0: false, cautiousAttemptCount: true} {
		f, prepare := startDoubtfulPrepare(t, failureCount)
		f.answer(wire.KindPrepare, wire.Reply{Status: wire.StatusDeclined, Promise: makeBallot(9, 1)}, 7, 8)
		f.checkDone(true)
		if result := prepare.Result(); result.IsPromised != expected || result.IsDeclined == expected {
			t.Errorf("after %d failures the result is %+v, expected IsPromised %t", failureCount, result, expected)
		}
	}
}

func TestQueryWaitsForTheSubstituteOfAMemberWithAnotherCounter(t *testing.T) {
	f, prepare := startPrepare(t, PrepareOptions{AllowsShared: true})
	f.answer(wire.KindQuery, wire.Reply{Counter: 1000, Promise: makeBallot(1, 0)}, 0)
	f.answer(wire.KindQuery, wire.Reply{Counter: 4, Promise: makeBallot(1, 0)}, 1, 2, 3, 4, 5, 6)
	f.checkDone(false)
	f.answer(wire.KindQuery, wire.Reply{Counter: 5, Promise: makeBallot(1, 0)}, 7)
	if result := prepare.Result(); !result.IsPromised || result.Counter != 4 {
		t.Errorf("result is %+v, expected a promise and counter 4", result)
	}
}
