package register

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// pagedGroup has committed version 1, and partial writes that each reached one correct member.
type pagedGroup struct {
	*fixture
	pending  [9][]uint64
	flooders []int
}

func startPagedGroup(t *testing.T, read *Read, partialWriteCount int, flooders ...int) *pagedGroup {
	g := &pagedGroup{fixture: startFixture(t, read, 9, 3), flooders: flooders}
	for index := range partialWriteCount {
		member := 2 + int(makeVersion(uint64(2 + index)).Digest[0])%7
		g.pending[member] = append(g.pending[member], uint64(2+index))
	}
	return g
}

// answerRound answers the requests that are outstanding.
func (g *pagedGroup) answerRound() {
	for _, m := range slices.Clone(g.unanswered) {
		reply := makePage(m.Cursor, 1, g.pending[m.member])
		switch {
		case m.Kind == wire.KindFetch:
			reply = attachValue(makeReport(1, 1), 1)
		case slices.Contains(g.flooders, m.member):
			reply = wire.Reply{IsTruncated: true}
			for version := m.Cursor; len(reply.Versions) < wire.PageSize; {
				version = version.GetPredecessor()
				reply.Versions = slices.Insert(reply.Versions, 0, version)
			}
		}
		g.answer(m.Kind, reply, m.member)
	}
}

func TestFloodingMembersDoNotProlongPaging(t *testing.T) {
	read := newRead()
	g := startPagedGroup(t, read, 600, 0, 1)
	longestList := len(slices.MaxFunc(g.pending[:], func(a, b []uint64) int { return len(a) - len(b) }))
	for range longestList/wire.PageSize + 2 { // the pages, and a Fetch of the value
		g.answerRound()
	}
	g.checkRead(1, read.Result().Rounds)
}

func makeCounters(first, count uint64) (counters []uint64) {
	for index := range count {
		counters = append(counters, first+index)
	}
	return counters
}

func TestTruncatedPageExcludesNothingBelowItself(t *testing.T) {
	f := startFixture(t, newRead(), 9, 3)
	f.answer(wire.KindRead, attachValue(makeReport(1), 1), 0, 1, 7, 8)
	f.answer(wire.KindRead, makePage(wire.Version{}, 1, makeCounters(2, wire.PageSize+1)), 2)
	f.answer(wire.KindRead, makeReport(1, 2), 3)
	f.checkDone(false)
}

// Version 2 is complete. Members 0 and 1 lie, 7 and 8 lag, and 2 commits it between its pages.
func TestLaterPageIsJudgedByItsOwnCommittedVersion(t *testing.T) {
	f := startFixture(t, newRead(), 9, 3)
	f.answer(wire.KindRead, attachValue(makeReport(1), 1), 0, 1, 7, 8)
	f.answer(wire.KindRead, makePage(wire.Version{}, 1, makeCounters(2, wire.PageSize+1)), 2)
	f.answer(wire.KindRead, makeReport(1, 2), 3)
	f.tick()
	f.answer(wire.KindRead, makeReport(2), 2)
	f.checkDone(false)
}

func TestPageAboveItsCursorIsRejected(t *testing.T) {
	read := newRead()
	g := startPagedGroup(t, read, 600)
	g.answerRound()
	member := g.unanswered[len(g.unanswered)-1].member
	g.answer(wire.KindRead, makePage(wire.Version{}, 1, g.pending[member]), member)
	if !slices.Contains(read.Failures(), Failure{member, wire.ErrMalformed}) {
		t.Errorf("failures are %v, expected a malformed reply of member %d", read.Failures(), member)
	}
}

func startWithFollowUps(t *testing.T) *fixture {
	f := startFixture(t, newRead(), 9, 3)
	f.unanswered, f.group.Plan.HedgeDelay, f.group.Plan.AsksPendingValues = nil, time.Second, true
	f.group.Plan.Windows, f.group.Plan.FollowUpDelay = slices.Repeat([]time.Duration{time.Millisecond}, 9), 10*time.Millisecond
	f.operation.Start(f.now, f.group)
	return f
}

// sendFollowUp gives reply to the members' first Reads.
func (f *fixture) sendFollowUp(reply wire.Reply, members ...int) {
	reply.Kind = wire.KindFollowUp
	for _, member := range members {
		f.operation.HandleReply(f.now, f.operation.(*Read).firstTag+uint32(member), &reply)
	}
}

func TestFollowUpsDecideAContendedReadInOneRound(t *testing.T) {
	f := startWithFollowUps(t)
	f.answer(wire.KindRead, attachValue(makeReport(1), 1), 0, 1, 2)
	f.answer(wire.KindRead, attachValue(makeReport(1, 2), 2), 3, 4, 5, 6)
	f.sendFollowUp(makeReport(1, 2), 0, 1, 1, 1)
	f.checkDone(false)
	f.checkUnanswered(wire.KindStore)
	f.sendFollowUp(makeReport(1, 2), 2)
	f.checkRead(2, 1)
}

func TestWriteBackStartsWhenTheWindowsHaveEnded(t *testing.T) {
	f := startWithFollowUps(t)
	expected := f.now + f.group.Plan.FollowUpDelay
	f.answer(wire.KindRead, attachValue(makeReport(1), 1), 0, 1, 2)
	f.answer(wire.KindRead, attachValue(makeReport(1, 2), 2), 3, 4, 5, 6)
	if f.tick(); f.now != expected {
		t.Fatalf("the tick came at %v, expected %v", f.now, expected)
	}
	f.checkUnanswered(wire.KindStore, 0, 1, 2, 7, 8)
}

func TestFollowUpExcludesNothing(t *testing.T) {
	f := startWithFollowUps(t)
	f.answer(wire.KindRead, attachValue(makeReport(1), 1), 0, 1, 7, 8)
	f.answer(wire.KindRead, makeReport(1, 2), 2)
	f.sendFollowUp(makeReport(1, 3), 2)
	f.checkDone(false)
}

// makeEndlessPage lists invented versions below cursor. Members with different offsets exclude each other's versions.
func makeEndlessPage(cursor, committed wire.Version, offset uint64) wire.Reply {
	counter := uint64(1 << 40)
	if !cursor.IsZero() && cursor != wire.MaxVersion {
		counter = (cursor.Counter - 2) &^ 1
	}
	reply := wire.Reply{IsTruncated: true, Committed: committed}
	for index := range uint64(wire.PageSize) {
		reply.Versions = slices.Insert(reply.Versions, 0, makeEdit(counter-2*index+offset, 2))
	}
	return reply
}

// makeSplitPromise answers m in a group whose members 0 and 1 lie, and of which only four others promise the ballot.
func makeSplitPromise(m message, base wire.Version) wire.Reply {
	switch {
	case m.member < 2:
		return attachPromise(makeEndlessPage(m.Cursor, base, uint64(m.member)), makeBallot(3, ownNonce))
	case m.member < 6:
		return makePromise(3, base)
	}
	return makePromise(2, base)
}

// 0.6 ballots-1 and core-8
func TestEndlessPagesDoNotProlongAPrepare(t *testing.T) {
	f, prepare := startPrepare(t, PrepareOptions{})
	base := makeEdit(1, 1)
	for range 100 {
		for _, m := range slices.Clone(f.unanswered) {
			f.answer(m.Kind, makeSplitPromise(m, base), m.member)
		}
		f.tick()
	}
	if f.checkDone(true); prepare.Result().IsPromised {
		t.Errorf("result is %+v, expected a failed attempt", prepare.Result())
	}
}

// With recovering sources, a Prepare collects pages until the hedge delay.
func TestEndlessPagesDoNotProlongACollection(t *testing.T) {
	prepare, base := NewPrepare(wire.RecordID{}, PrepareOptions{Minimum: makeBallot(0, ownNonce)}), makeEdit(1, 1)
	prepare.requireBase(base, &CatchUp{RecoveringSources: true})
	f := startFixture(t, prepare, 9, 3)
	for range 4096 {
		for _, m := range slices.Clone(f.unanswered) {
			f.answer(m.Kind, makeSplitPromise(m, base), m.member)
		}
	}
	f.checkUnanswered(wire.KindPrepare)
}
