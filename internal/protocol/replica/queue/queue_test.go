package queue

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	testLease   = 250 * time.Millisecond
	testMinTurn = 50 * time.Millisecond
	testWindow  = 500 * time.Millisecond
)

// fixture drives one record's queue. A writer's number is its ticket's ID and order, its nonce and its request's ID.
type fixture struct {
	Table
	t     *testing.T
	now   time.Duration
	state RecordState

	decisions map[uint64]Decision          // the latest for each writer's Prepare
	replies   map[uint64]*wire.TicketReply // the latest reply or follow-up
	heldCount int
}

func newFixture(t *testing.T) *fixture {
	return &fixture{t: t, now: time.Second, decisions: map[uint64]Decision{}, replies: map[uint64]*wire.TicketReply{}}
}

func (f *fixture) sendPrepare(writer uint64) { f.sendPrepareWithRound(writer, 0) }

func (f *fixture) sendPrepareWithRound(writer, round uint64) {
	minimum := wire.RecordBallot{Round: round, Nonce: writer}
	request := &wire.Request{Kind: wire.KindPrepare, TicketID: writer, MinTurn: testMinTurn, Minimum: minimum}
	f.decisions[writer] = Hold
	decision := f.AdmitPrepare(f.now, request, func() Resume {
		f.heldCount++
		return func(_ time.Duration, decision Decision) {
			f.heldCount--
			f.decisions[writer] = decision
		}
	})
	if decision != Hold {
		f.decisions[writer] = decision
	}
}

func (f *fixture) sendTicketAs(clientID string, writer uint64, arguments wire.TicketRequest) {
	arguments.Order, arguments.RequestID, arguments.Lease = wire.Position{Counter: writer}, writer, testLease
	request := &wire.Request{TicketID: writer, Window: testWindow, Ticket: &arguments}
	recordReply := func(reply *wire.TicketReply) { f.replies[writer] = reply }
	recordReply(f.HandleTicket(f.now, request, f.state, Caller{clientID, recordReply}))
}

func (f *fixture) sendTicket(writer uint64, arguments wire.TicketRequest) {
	f.sendTicketAs("", writer, arguments)
}

// joinQueue gives each writer a ticket, and sends its Prepare.
func (f *fixture) joinQueue(writers ...uint64) {
	for _, writer := range writers {
		f.sendTicket(writer, wire.TicketRequest{})
		f.sendPrepare(writer)
	}
}

func (f *fixture) sendQuery() Decision {
	return f.AdmitQuery(f.now, &wire.Request{MinTurn: testMinTurn})
}

// sendStore uses a shared ballot if writer is 0.
func (f *fixture) sendStore(writer, counter uint64, requestIDs ...uint64) wire.Version {
	version := wire.Version{Counter: counter, RecordBallot: wire.RecordBallot{Term: 1, Nonce: writer}}
	var table requesttable.Table
	for _, id := range requestIDs {
		table.Entries = append(table.Entries, requesttable.NewEntry(id, 0, requesttable.Replaced, version))
	}
	f.HandleStore(f.now, &wire.Request{Kind: wire.KindStore, Version: version, Table: table.Encode()}, StoreAdmitted)
	return version
}

func (f *fixture) advanceTime(duration time.Duration) {
	f.now += duration
	f.Expire(f.now)
}

func (f *fixture) checkDecision(writer uint64, expected Decision) {
	f.t.Helper()
	if actual := f.decisions[writer]; actual != expected {
		f.t.Fatalf("the Prepare of writer %d has decision %d, expected %d", writer, actual, expected)
	}
}

func (f *fixture) checkState(writer uint64, expected wire.TicketState) {
	f.t.Helper()
	if actual := f.replies[writer].State; actual != expected {
		f.t.Fatalf("the ticket of writer %d has state %d, expected %d", writer, actual, expected)
	}
}

func TestUncontendedWritesLeaveNoState(t *testing.T) {
	f := newFixture(t)
	for writer := uint64(1); writer <= 2; writer++ {
		f.sendPrepare(writer)
		f.checkDecision(writer, Execute)
		f.sendStore(writer, writer)
	}
	if f.HasQueue(wire.RecordID{}) {
		t.Error("the record still has a queue")
	}
}

func TestNextTurnBeginsAfterTheFsync(t *testing.T) {
	f := newFixture(t)
	f.joinQueue(1, 2, 3, 4)
	f.sendPrepare(9)
	f.checkDecision(9, Decline)
	f.checkDecision(4, Decline)
	version := f.sendStore(1, 1)
	f.checkDecision(2, Hold)
	f.checkState(4, wire.TicketIsNext)
	f.HandleSync(f.now, wire.RecordID{}, version)
	f.checkDecision(2, Execute)
	f.checkDecision(3, Hold)
}

func TestEarlierTicketPreemptsOnlyAfterTheMinimumTurn(t *testing.T) {
	f := newFixture(t)
	f.joinQueue(2, 1, 3)
	f.advanceTime(testMinTurn - 1)
	f.checkDecision(1, Hold)
	f.advanceTime(1)
	f.checkDecision(1, Execute)
	f.advanceTime(maxHoldTime)
	f.checkDecision(3, Decline)
}

func TestRepeatedPrepareWithAMinimumRestartsTheMinimumTurnOnce(t *testing.T) {
	f := newFixture(t)
	f.joinQueue(2, 1)
	f.advanceTime(testMinTurn - 1)
	f.sendPrepareWithRound(2, 64)
	f.advanceTime(testMinTurn - 1)
	f.checkDecision(1, Hold)
	f.sendPrepareWithRound(2, 128)
	f.advanceTime(1)
	f.checkDecision(1, Execute)
}

func TestOnlyRenewalsKeepATurnBeyondItsLease(t *testing.T) {
	f := newFixture(t)
	f.joinQueue(1)
	f.sendTicket(2, wire.TicketRequest{Announcement: []byte("patch")})
	f.advanceTime(testLease - 1)
	f.sendTicket(1, wire.TicketRequest{Action: wire.TicketRenew})
	f.advanceTime(testLease - 1)
	f.checkState(2, wire.TicketWaiting)
	f.advanceTime(1)
	f.checkState(2, wire.TicketIsNext)
}

func TestPrepareWaitsForThePlainWritersThatHaveAPromise(t *testing.T) {
	for _, hasCrashed := range []bool{false, true} {
		f := newFixture(t)
		f.sendTicket(2, wire.TicketRequest{IsPlain: true})
		if f.sendQuery() != Execute {
			t.Fatal("a plain ticket has declined a Query")
		}
		f.joinQueue(1)
		f.checkDecision(1, Hold)
		if f.sendQuery() != Decline {
			t.Fatal("a further Query was executed, so plain writers could starve the edit")
		}
		if hasCrashed {
			f.advanceTime(testMinTurn)
		} else {
			f.sendStore(0, 1)
		}
		f.checkDecision(1, Execute)
	}
}

func TestTicketIsFinishedOnlyByTheCommitOfItsEntry(t *testing.T) {
	f := newFixture(t)
	f.joinQueue(1)
	f.sendTicket(2, wire.TicketRequest{Announcement: []byte("second")})
	f.sendTicket(3, wire.TicketRequest{Announcement: []byte("third")})
	f.sendTicket(1, wire.TicketRequest{Action: wire.TicketCollect})
	if collected := f.replies[1].Announcements; len(collected) != 2 || string(collected[0]) != "second" {
		t.Fatalf("the collected announcements are %q, expected both in order", collected)
	}
	abandoned := f.sendStore(1, 1, 1, 2)
	f.HandleSync(f.now, wire.RecordID{}, abandoned)
	f.checkState(2, wire.TicketWaiting)
	f.checkState(3, wire.TicketIsNext)
	f.HandleCommit(f.now, wire.RecordID{}, f.sendStore(9, 1, 3))
	f.checkState(3, wire.TicketRecorded)
	f.checkState(2, wire.TicketWaiting)
	f.advanceTime(testLease)
	f.checkState(2, wire.TicketIsNext)
}

func TestLateTicketOfADecidedRequestBlocksNoOther(t *testing.T) {
	f := newFixture(t)
	f.joinQueue(1, 3)
	f.state.Committed = f.sendStore(1, 1, 1, 2)
	f.sendTicket(2, wire.TicketRequest{})
	f.checkState(2, wire.TicketRecorded)
	f.HandleSync(f.now, wire.RecordID{}, f.state.Committed)
	f.checkDecision(3, Execute)
}

func TestTicketsThatARefusedStoreDecidesBlockNoOther(t *testing.T) {
	f := newFixture(t)
	f.sendTicket(1, wire.TicketRequest{EndPosition: wire.Position{Counter: 1}})
	f.sendTicket(2, wire.TicketRequest{EndPosition: wire.Position{Counter: 2}})
	f.HandleStore(f.now, &wire.Request{Kind: wire.KindStore, Version: wire.Version{Counter: 1}}, StorePreempted)
	f.checkState(2, wire.TicketIsNext)
	f.advanceTime(testLease)
	f.sendTicket(2, wire.TicketRequest{EndPosition: wire.Position{Counter: 2}})
	f.checkState(2, wire.TicketIsNext)
}

func TestPatchIsInvitedAgainForEachNewValue(t *testing.T) {
	f, patch := newFixture(t), wire.TicketRequest{PatchBytes: 100}
	newest := wire.Version{Counter: 1, Digest: [32]byte{1}}
	for writer := range uint64(3) {
		f.sendTicket(writer+1, patch)
	}
	f.checkState(2, wire.TicketInvited)
	patch.Announcement = []byte("patch")
	f.sendTicket(2, patch)
	f.sendTicket(3, patch)
	f.checkState(2, wire.TicketWaiting)
	f.HandleStore(f.now, &wire.Request{Kind: wire.KindStore, Version: newest}, StoreAdmitted)
	f.checkState(2, wire.TicketInvited)
	f.sendTicket(1, wire.TicketRequest{Action: wire.TicketCollect, PatchBytes: 100})
	f.sendPrepare(1)
	patch.BaseID = f.replies[2].Version.ValueID()
	f.sendTicket(2, patch)
	f.checkDecision(1, Hold)
	f.advanceTime(testLease / 4) // The third writer has crashed.
	f.checkDecision(1, Execute)
	if collected := f.replies[1].Announcements; len(collected) != 1 {
		t.Errorf("the collected announcements are %q, expected only the one for the newest value", collected)
	}
}

func TestHeldCounterDelaysAPlainTicketOnlyOnce(t *testing.T) {
	f, plain := newFixture(t), wire.TicketRequest{IsPlain: true, EndPosition: wire.Position{Counter: 5}}
	f.state.Highest = wire.Version{Counter: 5}
	f.sendTicket(1, plain)
	f.sendPrepare(1)
	f.checkDecision(1, Decline)
	f.advanceTime(testLease)
	f.sendTicket(1, plain)
	f.checkState(1, wire.TicketIsNext)
	f.HandleCommit(f.now, wire.RecordID{}, wire.Version{Counter: 5})
	f.checkState(1, wire.TicketPassed)
	f.sendTicket(1, wire.TicketRequest{IsPlain: true})
	f.checkState(1, wire.TicketIsNext)
}

func TestOneClientTakesAtMostHalfOfTheLimits(t *testing.T) {
	for _, announcementBytes := range []int{0, wire.MaxAnnouncementBytes} {
		f, arguments := newFixture(t), wire.TicketRequest{Announcement: make([]byte, announcementBytes)}
		for writer := range uint64(maxTicketCount) {
			f.sendTicketAs("greedy", writer+2, arguments)
		}
		f.sendTicketAs("other", 1, arguments)
		ticketCount := len(f.queues[wire.RecordID{}].tickets)
		if f.replies[1] == nil || ticketCount > maxTicketCount/2+1 || f.budget.totalBytes > maxTotalBytes*51/100 {
			t.Errorf("the other client got %+v beside %d tickets of %d bytes", f.replies[1], ticketCount, f.budget.totalBytes)
		}
		f.sendPrepare(1)
		f.sendTicket(1, wire.TicketRequest{Action: wire.TicketCollect})
		if collectedBytes := len(slices.Concat(f.replies[1].Announcements...)); collectedBytes > wire.MaxCollectBytes {
			t.Errorf("a reply has %d bytes of announcements, expected at most %d", collectedBytes, wire.MaxCollectBytes)
		}
	}
}

func TestRandomRequestsLeakNothing(t *testing.T) {
	for seed := range uint64(200) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		for range 200 {
			writer, number := 1+random.Uint64N(6), random.Uint64N(7)
			actions := []func(){
				func() { f.sendPrepare(writer) },
				func() { f.joinQueue(writer) },
				func() { f.sendQuery() },
				func() { f.storeBatch(number, number > 1, writer) },
				func() { f.HandleSync(f.now, wire.RecordID{}, f.sendStore(number, number, writer)) },
				func() { f.HandleCommit(f.now, wire.RecordID{}, f.sendStore(number, number, writer)) },
				func() { f.advanceTime(time.Duration(number) * 10 * time.Millisecond) },
				func() {
					action, end := wire.TicketAction(random.IntN(7)), wire.Position{Counter: number}
					f.sendTicket(writer, wire.TicketRequest{
						Action: action, EndPosition: end, Announcement: make([]byte, number*2700), PatchBytes: uint32(writer%2) * 16_000,
					})
				},
			}
			actions[random.IntN(len(actions))]()
			f.checkIndexes()
		}
		f.advanceTime(testWindow + testLease)
		if f.heldCount != 0 || len(f.queues) != 0 || f.budget.totalBytes != 0 {
			t.Fatalf("seed %d: %d held Prepares, %d queues and %d bytes remain", seed, f.heldCount, len(f.queues), f.budget.totalBytes)
		}
	}
}

func TestWriteRateFollowsTheRecentQueries(t *testing.T) {
	f, record := newFixture(t), wire.RecordID{}
	sendQueries := func(count int, interval time.Duration) uint64 {
		for range count {
			f.now += interval
			f.AdmitQuery(f.now, &wire.Request{Kind: wire.KindQuery, Record: record, TicketID: uint64(f.now), MinTurn: testMinTurn})
		}
		return f.GetWriteRate(f.now, record)
	}
	if rate := sendQueries(1, 0); rate != 0 {
		t.Errorf("the rate is %d after one Query, expected 0", rate)
	}
	if rate := sendQueries(1000, time.Millisecond); rate < 950 || rate > 1050 {
		t.Errorf("the rate is %d in a burst, expected about 1000", rate)
	}
	if rate := f.GetWriteRate(f.now, wire.RecordID{1}); rate != 0 {
		t.Errorf("the rate of another record in the same slot is %d, expected 0", rate)
	}
	if rate := sendQueries(1, time.Second); rate != 0 {
		t.Errorf("the rate is %d a second after the burst, expected 0", rate)
	}
}

func TestPlainWriterCountsOnceAndNotAfterItsTicket(t *testing.T) {
	f := newFixture(t)
	for range 2 {
		f.AdmitQuery(f.now, &wire.Request{Kind: wire.KindQuery, TicketID: 2, MinTurn: testMinTurn})
	}
	f.joinQueue(1)
	f.checkDecision(1, Hold)
	f.sendTicket(2, wire.TicketRequest{IsPlain: true})
	f.checkDecision(1, Execute)
}

func TestReadersEmptyBallotEndsTheWaitForACommit(t *testing.T) {
	f := newFixture(t)
	f.state.Highest = wire.Version{Counter: 5}
	f.sendTicket(1, wire.TicketRequest{IsPlain: true, EndPosition: wire.Position{Counter: 5}})
	f.checkState(1, wire.TicketWaiting)
	f.AdmitPrepare(f.now, &wire.Request{Kind: wire.KindPrepare, TicketID: 9, IsWriteBack: true, Minimum: wire.RecordBallot{Nonce: 9}}, nil)
	f.checkState(1, wire.TicketIsNext)
}

func TestWriterWithoutATicketBypassesAnAbandonedQueue(t *testing.T) {
	f := newFixture(t)
	for writer := range uint64(minAbandonedCount + 2) {
		f.sendTicket(writer+1, wire.TicketRequest{EndPosition: wire.Position{Counter: 9}})
	}
	const survivor, newcomer = minAbandonedCount + 1, 20
	for range minAbandonedCount {
		f.sendPrepare(newcomer)
		f.checkDecision(newcomer, Decline)
		f.advanceTime(testLease - 1)
		for writer := range uint64(minAbandonedCount + 2) {
			if f.replies[writer+1].State == wire.TicketWaiting {
				f.sendTicket(writer+1, wire.TicketRequest{EndPosition: wire.Position{Counter: 9}})
			}
		}
		f.advanceTime(1)
	}
	f.sendPrepare(newcomer)
	f.checkDecision(newcomer, Execute)

	// The Prepare of a ticket restores the order.
	f.sendPrepare(survivor)
	f.advanceTime(testMinTurn)
	f.checkDecision(survivor, Execute)
	f.sendTicket(survivor, wire.TicketRequest{Action: wire.TicketRelease})
	f.sendPrepare(newcomer + 1)
	f.checkDecision(newcomer+1, Decline)
}

func TestFreeTurnOfAHotRecordNeedsATicket(t *testing.T) {
	for ticketCount, expected := range map[uint64]Decision{minHotTicketCount - 1: Execute, minHotTicketCount: Decline} {
		f := newFixture(t)
		for writer := range ticketCount {
			f.sendTicket(writer+1, wire.TicketRequest{EndPosition: wire.Position{Counter: 1}})
		}
		f.HandleCommit(f.now, wire.RecordID{}, wire.Version{Counter: 1})
		f.sendPrepare(20)
		f.checkDecision(20, expected)
		f.joinQueue(20)
		f.checkDecision(20, Execute)
	}
}
