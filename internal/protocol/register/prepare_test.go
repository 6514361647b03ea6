package register

import (
	"testing"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// These tests have b=2, n=9, q=7 and x=5.

func startPrepare(t *testing.T, options PrepareOptions) (*fixture, *Prepare) {
	options.Minimum.Nonce = ownNonce
	prepare := NewPrepare(wire.RecordID{}, options)
	return startFixture(t, prepare, 9, 3), prepare
}

func makePromise(round uint64, committed wire.Version, pending ...wire.Version) wire.Reply {
	return attachPromise(makeFullPage(committed, pending...), makeBallot(round, ownNonce))
}

func TestPrepareNeedsThePromisesOfAWriteQuorum(t *testing.T) {
	f, prepare := startPrepare(t, PrepareOptions{NeedsValue: true})
	base := makeEdit(1, 1)
	f.answer(wire.KindPrepare, makePromise(2, base), 0, 1, 2, 3, 4, 5)
	f.answer(wire.KindPrepare, makePromise(9, base), 6)
	f.checkDone(false)
	f.answer(wire.KindPrepare, makePromise(2, base), 7)
	f.checkDone(true)
	result := prepare.Result()
	if result.Ballot != makeBallot(2, ownNonce) || result.HighestRound != 9 || result.Base.Version != base || !result.IsBaseStable {
		t.Errorf("result is %+v, expected round 2, the highest round 9 and a stable base", result)
	}
	if string(result.Base.Value) != string(makeValue(1)) || string(result.Base.Table) != string(testTable) || result.Base.Rounds != 1 {
		t.Errorf("base is %+v, expected its value and table after one round", result.Base)
	}
}

// After the hedge delay of a late attempt, checkSupport accepts any members, so only findBallot requires q.
func TestLateAttemptNeedsThePromisesOfAWriteQuorum(t *testing.T) {
	f, prepare := startPrepare(t, PrepareOptions{FailureCount: cautiousAttemptCount})
	f.now += 2 * f.group.Plan.HedgeDelay
	base := makeEdit(1, 1)
	f.answer(wire.KindPrepare, makePromise(2, base), 0, 1, 2, 3, 4, 5)
	f.answer(wire.KindPrepare, makePromise(9, base), 6)
	f.checkDone(false)
	f.answer(wire.KindPrepare, makePromise(2, base), 7)
	if result := prepare.Result(); !result.IsPromised || result.Ballot != makeBallot(2, ownNonce) {
		t.Errorf("result is %+v, expected a promise of round 2", result)
	}
}

func TestOnlyMembersThatPromisedTheBallotExclude(t *testing.T) {
	f, prepare := startPrepare(t, PrepareOptions{})
	committed, pending := makeEdit(1, 1), makeEdit(2, 3)
	f.answer(wire.KindPrepare, makePromise(2, committed), 5, 6) // They would still admit the pending version.
	f.answer(wire.KindPrepare, makePromise(4, committed), 2, 3, 4)
	f.answer(wire.KindPrepare, makePromise(4, committed, pending), 0, 1)
	f.checkDone(false)
	f.answer(wire.KindPrepare, makePromise(4, committed, pending), 7)
	f.tick() // The last member does not answer.
	if result := prepare.Result(); result.Base.Version != pending || result.IsBaseStable {
		t.Errorf("result is %+v, expected the pending version as an unstable base", result)
	}
}

func TestFurtherPagesComeFromPrepares(t *testing.T) {
	f, _ := startPrepare(t, PrepareOptions{})
	for member := range 7 {
		page := makePromise(20, makeEdit(1, 1), makeEdit(2, uint64(10+member)))
		page.IsTruncated = true
		f.answer(wire.KindPrepare, page, member)
	}
	f.checkUnanswered(wire.KindRead)
	if request := f.findRequest(wire.KindPrepare); request.Cursor.IsZero() {
		t.Error("the Prepare has requested no further page")
	}
}

func TestPrepareAlignsDivergentRoundsAtOnce(t *testing.T) {
	f, prepare := startPrepare(t, PrepareOptions{})
	base := makeEdit(1, 1)
	for member := range 9 {
		f.answer(wire.KindPrepare, makePromise(uint64(2+member%3), base), member)
	}
	minimum := f.findRequest(wire.KindPrepare).Minimum
	if minimum != makeBallot(4+alignmentStride, ownNonce) {
		t.Fatalf("the new minimum is %v, expected a stride above round 4", minimum)
	}
	f.answer(wire.KindPrepare, makePromise(minimum.Round, base), 0, 1, 2, 3, 4, 5, 6)
	if result := prepare.Result(); result.Ballot != minimum || result.Base.Rounds != 2 {
		t.Errorf("result is %+v, expected the ballot %v after two rounds", result, minimum)
	}
}

func TestDeclinedPrepareWaitsOnlyBrieflyForSilentMembers(t *testing.T) {
	f, prepare := startPrepare(t, PrepareOptions{})
	declined := makePromise(1, makeEdit(1, 1))
	declined.Status = wire.StatusDeclined
	f.answer(wire.KindPrepare, declined, 0)
	f.answer(wire.KindPrepare, makePromise(2, makeEdit(1, 1)), 1, 2, 3, 4, 5, 6)
	f.checkDone(false)
	f.tick()
	f.checkDone(true)
	if result := prepare.Result(); result.IsPromised || !result.IsDeclined || result.Committed.Counter != 1 {
		t.Errorf("result is %+v, expected a declined one with the committed position", result)
	}
}

func TestWithheldTableIsFetchedAndVerified(t *testing.T) {
	f, prepare := startPrepare(t, PrepareOptions{})
	base := makeEdit(1, 1)
	page := makePromise(2, base)
	page.Table = []byte("forged")
	f.answer(wire.KindPrepare, page, 0, 1, 2, 3, 4, 5, 6)
	f.checkUnanswered(wire.KindFetch, 0, 1, 2)
	f.answer(wire.KindFetch, wire.Reply{Committed: base, Versions: []wire.Version{base}, Table: testTable}, 2)
	if table := prepare.Result().Base.Table; string(table) != string(testTable) {
		t.Errorf("the table is %q, expected %q", table, testTable)
	}
}

// Members 0 and 1 lie. Member 2 holds a write of the earlier ballot, which members 5 to 8 still admit.
// With counter 2, checkSupport also delays the result. With counter 1, only the exclusion rule does.
func TestSharedBallotExcludesEveryHigherCounter(t *testing.T) {
	for _, counter := range []uint64{1, 2} {
		f, prepare := startPrepare(t, PrepareOptions{AllowsShared: true})
		f.answer(wire.KindQuery, wire.Reply{Promise: makeBallot(2, 0), Counter: counter}, 2)
		f.answer(wire.KindQuery, wire.Reply{Promise: makeBallot(2, 0)}, 0, 1, 3, 4)
		f.answer(wire.KindQuery, wire.Reply{Promise: makeBallot(0, 0)}, 5, 6)
		f.checkDone(false)
		f.answer(wire.KindQuery, wire.Reply{Promise: makeBallot(2, 0)}, 7)
		if result := prepare.Result(); result.Ballot != makeBallot(2, 0) || result.Counter != 0 || result.Base.Rounds != 1 {
			t.Errorf("member 2 has counter %d: result is %+v, expected the shared round 2 and counter 0 after one round", counter, result)
		}
	}
}

func TestLiarsCannotInflateTheNextBallot(t *testing.T) {
	thresholds, _ := quorum.NewThresholds(2, 9)
	const inflated = 1 << 60
	for name, promises := range map[string][]wire.RecordBallot{
		"term":              {{Term: inflated}, {Term: inflated}, {Term: 2, Round: 5}, {Term: 2, Round: 5}},
		"round":             {{Term: 2, Round: inflated}, {Term: 2, Round: inflated}, {Term: 2, Round: 5}},
		"round of low term": {{Term: 1, Round: inflated}, {Term: 1, Round: inflated}, {Term: 2, Round: 5}, {Term: 1, Round: 5}},
	} {
		if highest := ComputeContention(promises, wire.RecordBallot{}, thresholds).Highest; highest.Term > 2 || highest.Round > 5+maxRoundJump {
			t.Errorf("inflated %s: the highest promise is %v", name, highest)
		}
	}
}

// simulator-42. A writer that waited for the silent members would lose its turn before it asks again.
func TestLateAttemptAlignsThePromisesWithoutALongerWait(t *testing.T) {
	f, _ := startPrepare(t, PrepareOptions{FailureCount: 20})
	base, startedAt := makeEdit(1, 1), f.now
	f.answer(wire.KindPrepare, makePromise(2, base), 0, 1, 2, 3)
	f.answer(wire.KindPrepare, makePromise(3, base), 4, 5, 6)
	for len(f.unanswered) == 2 {
		f.tick()
	}
	if minimum, elapsed := f.findRequest(wire.KindPrepare).Minimum, f.now-startedAt; minimum.Round <= 3 || elapsed > f.group.Plan.HedgeDelay {
		t.Errorf("the next Prepare has the minimum %v after %v, expected a round above 3 within the hedge delay", minimum, elapsed)
	}
}

// s2write-3: on a slow link, further copies time out, and their members then no longer count as available.
func TestPrepareThatHasALargeTableRetriesWithoutIt(t *testing.T) {
	for tableBytes, expected := range map[int]int{100: 3, 40_000: 0} {
		f, prepare := startPrepare(t, PrepareOptions{})
		base, table := makeEdit(1, 1), make([]byte, tableBytes)
		base.TableDigest = wire.ComputeTableDigest(table)
		promise := makePromise(2, base)
		promise.Table = table
		f.answer(wire.KindPrepare, promise, 0, 1, 2)
		for len(f.unanswered) < 9 {
			f.tick()
		}
		requestCount := 0
		for _, m := range f.unanswered {
			if m.TableChoice == wire.TableAny {
				requestCount++
			}
		}
		if requestCount != expected {
			t.Errorf("with a table of %d bytes, the retry asks %d members for it, expected %d", tableBytes, requestCount, expected)
		}
		f.answer(wire.KindPrepare, makePromise(2, base), 3, 4, 5, 6)
		if result := prepare.Result(); !result.IsPromised || len(result.Base.Table) != tableBytes {
			t.Errorf("IsPromised is %t with a table of %d bytes, expected true and %d", result.IsPromised, len(result.Base.Table), tableBytes)
		}
	}
}

func TestOnlyVouchedReportsExpireRequests(t *testing.T) {
	earlier, base := makeEdit(1, 1), makeEdit(2, 2)
	earlier.TableDigest[0]++
	f, prepare := startPrepare(t, PrepareOptions{AsksClocks: true})
	answer := func(committed wire.Version, heldSerial uint64, members ...int) {
		reply := makePromise(4, committed)
		reply.HeldSerial = heldSerial
		f.answer(wire.KindPrepare, reply, members...)
	}
	answer(earlier, wire.WholeTableHeld, 5, 6) // That is not the table of the base.
	answer(base, wire.WholeTableHeld, 0, 1)
	answer(base, 7, 2)
	answer(base, 6, 3, 4, 7, 8)
	f.checkDone(true)
	if result := prepare.Result(); result.Base.Version != base || result.HeldSerial != 7 {
		t.Errorf("the base is %v and HeldSerial is %d, expected %v and 7", result.Base.Version, result.HeldSerial, base)
	}
}
