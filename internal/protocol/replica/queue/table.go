// Package queue orders the contending writers of each record on one server (docs/conditional-writes.md).
//
// It decides only when the server executes a Prepare or a Query, and never what they return. It has no
// goroutine or clock. It calls back only after it has released its lock, so a callback may take any lock.
package queue

import (
	"maps"
	"slices"
	"sync"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// Table holds the queues of all records that have a writer. The zero Table is ready, and safe for concurrent use.
type Table struct {
	mutex  sync.Mutex
	queues map[wire.RecordID]*queue
	budget budget
	shared sharedTurns
}

// Decision says what the server does with a Prepare.
type Decision uint8

// The results of AdmitPrepare.
const (
	Execute Decision = iota
	Decline          // answer like a Read, without a promise
	Hold             // do nothing until the queue calls Resume
)

// Resume executes or declines a held Prepare. The queue calls it exactly once.
type Resume func(now time.Duration, decision Decision)

// RecordState is what the server holds of a record.
type RecordState struct {
	Committed wire.Version
	Highest   wire.Version // of the committed, pending and unsynced versions
	HasTable  bool         // one of those has a request table, so the server executes a Query as a Prepare
}

// Caller is the sender of a Ticket request.
type Caller struct {
	ClientID     string // may be empty
	SendFollowUp func(*wire.TicketReply)
}

// updateQueue passes the queue of record to change, grants its next turn, and then runs the callbacks.
// It does nothing if the record has no queue, unless creates is true.
func (t *Table) updateQueue(now time.Duration, record wire.RecordID, creates bool, change func(*queue)) {
	t.mutex.Lock()
	q := t.queues[record]
	if q == nil && !creates {
		t.mutex.Unlock()
		return
	}
	if q == nil {
		if t.queues == nil {
			t.queues = map[wire.RecordID]*queue{}
		}
		q = &queue{budget: &t.budget}
		t.queues[record] = q
	}
	q.now = now
	q.hasSharedTurn = t.shared.isProtected(now, record)
	q.markFront()
	q.runTimers()
	change(q)
	q.endSeriesWithTurn()
	q.grantTurn()
	q.endSeriesWithTurn()
	q.markFront()
	q.notifyTickets()
	callbacks := q.callbacks
	q.callbacks = nil
	if q.isEmpty() {
		q.forgetLastStore()
		delete(t.queues, record)
	}
	t.mutex.Unlock()
	for _, callback := range callbacks {
		callback()
	}
}

// AdmitPrepare decides on a Prepare, or on a Query that the server executes as one.
// If it holds the request, it first calls hold, which must not call the Table.
func (t *Table) AdmitPrepare(now time.Duration, request *wire.Request, hold func() Resume) (decision Decision) {
	t.updateQueue(now, request.Record, true, func(q *queue) { decision = q.admitPrepare(request, hold) })
	return decision
}

// AdmitQuery decides on a Query for a shared ballot.
func (t *Table) AdmitQuery(now time.Duration, request *wire.Request) (decision Decision) {
	t.updateQueue(now, request.Record, false, func(q *queue) {
		if q.declinesQueries() {
			decision = Decline
		}
	})
	if decision == Execute {
		t.mutex.Lock()
		t.shared.addWriter(now, request.Record, request.TicketID, min(request.MinTurn, wire.MaxLease))
		t.mutex.Unlock()
	}
	return decision
}

// GetWriteRate returns the plain writes a second that record has recently had, without the last one.
func (t *Table) GetWriteRate(now time.Duration, record wire.RecordID) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return uint64(max(t.shared.getQueryRate(now, record)-1/rateTimeConstant.Seconds(), 0))
}

// HandleTicket executes a Ticket request. It returns nil if there is no memory for the ticket.
func (t *Table) HandleTicket(now time.Duration, request *wire.Request, state RecordState, caller Caller) (reply *wire.TicketReply) {
	t.mutex.Lock()
	t.shared.withdrawWriter(request.Record, request.TicketID)
	t.mutex.Unlock()
	t.updateQueue(now, request.Record, true, func(q *queue) { reply = q.handleTicket(request, state, caller) })
	return reply
}

// StoreVerdict says what the server has done with a Store.
type StoreVerdict uint8

// The arguments of HandleStore.
const (
	StoreAdmitted  StoreVerdict = iota
	StorePreempted              // the other members may still choose its version
	StoreIgnored                // for any other reason
)

// HandleStore ends the turn of a Store's writer, unless that keeps it. The tickets that its version decides give up their turns for a while.
func (t *Table) HandleStore(now time.Duration, request *wire.Request, verdict StoreVerdict) {
	if request.Kind != wire.KindStore || request.IsWriteBack || request.IsReplaced {
		return
	}
	if !request.Version.RecordBallot.IsExclusive() {
		t.mutex.Lock()
		t.shared.removeWriter(request.Record)
		t.mutex.Unlock()
	}
	t.updateQueue(now, request.Record, false, func(q *queue) {
		if !request.KeepsTurn || verdict == StorePreempted || !q.extendTurn(request.Version) {
			q.endTurnOfNonce(request.Version.RecordBallot.Nonce, verdict == StoreAdmitted)
		}
		switch verdict {
		case StorePreempted:
			q.retireTickets(request.Version, request.Table)
		case StoreAdmitted:
			q.recordVersion(request.Version)
			q.coverTickets(request.Version, request.Table)
		}
	})
}

// HandleSync grants the next turn once the version of the last one is durable.
func (t *Table) HandleSync(now time.Duration, record wire.RecordID, version wire.Version) {
	t.updateQueue(now, record, false, func(q *queue) {
		q.syncedNonce = version.RecordBallot.Nonce
		if q.turn.nonce == q.syncedNonce && q.turn.ticketID == 0 {
			q.turn = turn{}
		}
	})
}

// HasQueue reports whether record has a ticket or a turn.
func (t *Table) HasQueue(record wire.RecordID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.queues[record] != nil
}

// HandleCommit finishes the tickets that version decides. The server must have committed version.
func (t *Table) HandleCommit(now time.Duration, record wire.RecordID, version wire.Version) {
	t.updateQueue(now, record, false, func(q *queue) { q.finishTickets(version) })
}

// Expire ends the leases and the turns that no request has ended.
func (t *Table) Expire(now time.Duration) {
	t.mutex.Lock()
	records := slices.SortedFunc(maps.Keys(t.queues), wire.RecordID.Compare) // A simulation needs a fixed order.
	t.mutex.Unlock()
	for _, record := range records {
		t.updateQueue(now, record, false, func(*queue) {})
	}
}
