package queue

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// maxHoldTime is below the time after which a client takes an unanswered request for a network fault.
const maxHoldTime = 150 * time.Millisecond

// minHotTicketCount tickets that other writers' versions have recently decided make a record hot. Several Prepares would
// race for its free turn, and each get it on a part of the group. So only a ticket or a reader gets the turn.
const minHotTicketCount = 8

// turn is the right to the record's promise. A writer that finds the queue empty gets it without a ticket.
// The zero turn means that no writer has it.
type turn struct {
	ticketID uint64 // 0 once the Store has arrived
	nonce    uint64 // of the Prepare, by which the queue recognizes the Store
	// Until protectedUntil, the writer may have a write quorum of promises and be sending its Store. A
	// preemption would leave that version on a part of the group, where it costs each reader further rounds.
	protectedUntil time.Duration
	minTurn        time.Duration // the duration of that protection

	hasRestartedProtection bool
}

func (q *queue) startTurn(ticketID, nonce uint64, minTurn time.Duration) {
	q.turn = turn{ticketID: ticketID, nonce: nonce, protectedUntil: q.now + minTurn, minTurn: minTurn}
}

// heldPrepare is a Prepare that has arrived shortly before its turn.
type heldPrepare struct {
	nonce     uint64
	minTurn   time.Duration
	expiresAt time.Duration
	resume    Resume
}

func (q *queue) admitPrepare(request *wire.Request, hold func() Resume) Decision {
	if request.IsWriteBack {
		q.uncoverTickets()
	}
	t, first := q.tickets[request.TicketID], q.listFirst()
	if t != nil { // Every member gets this Prepare, so they all restore the order together.
		q.abandonedCount = 0
	}
	nonce, minTurn := request.Minimum.Nonce, min(request.MinTurn, wire.MaxLease)
	if q.turn.ticketID == request.TicketID && q.turn.nonce == nonce {
		// A writer that aligns the members' rounds sends its Store a round later. Further copies must not keep the turn.
		if request.Minimum.Round > 0 && !q.turn.hasRestartedProtection {
			q.turn.protectedUntil, q.turn.hasRestartedProtection = q.now+minTurn, true
		}
		return Execute // a repetition
	}
	q.endTurn(request.TicketID)
	isUndecided := t == nil || t.needsTurn(q.now)
	isAbandoned := t == nil && q.abandonedCount >= minAbandonedCount
	needsTicket := t == nil && !request.IsWriteBack && len(q.tickets)-len(q.ready) >= minHotTicketCount
	isFirst := (len(first) == 0 && !needsTicket) || (len(first) > 0 && first[0] == t) || isAbandoned
	isIdle := q.turn == turn{} && !q.hasSharedTurn && !q.awaitsAnnouncements(t)
	if isIdle && isUndecided && isFirst {
		q.startTurn(request.TicketID, nonce, minTurn)
		return Execute
	}
	// Clients measure the round trip by their Queries.
	if t == nil || request.Kind == wire.KindQuery || q.computeState(t) != wire.TicketIsNext {
		return Decline
	}
	if t.held == nil || t.held.nonce != nonce {
		q.resumePrepare(t, Decline)
		t.held = &heldPrepare{nonce: nonce, minTurn: minTurn, expiresAt: q.now + maxHoldTime, resume: hold()}
		q.held = append(q.held, t)
		return Hold
	}
	// The client may await the reply to either copy of a repeated Prepare.
	resumeEarlier, resumeLater := t.held.resume, hold()
	t.held.resume = func(now time.Duration, decision Decision) {
		resumeEarlier(now, decision)
		resumeLater(now, decision)
	}
	return Hold
}

// grantTurn executes the held Prepare of the first ticket, and declines those that have no prospect of a turn.
// Tickets arrive at the members in different orders, so two writers may each have the turn on a part of the
// group. The earlier ticket then preempts the other.
func (q *queue) grantTurn() {
	first := q.listFirst()
	isProtected := q.hasSharedTurn || q.now < q.turn.protectedUntil
	if len(first) > 0 && first[0].held != nil && !isProtected && !q.awaitsAnnouncements(first[0]) {
		t := first[0]
		q.startTurn(t.id, t.held.nonce, t.held.minTurn)
		q.resumePrepare(t, Execute)
	}
	for _, t := range slices.Clone(q.held) {
		if q.now >= t.held.expiresAt || q.computeState(t) != wire.TicketIsNext {
			q.resumePrepare(t, Decline)
		}
	}
}

func (q *queue) resumePrepare(t *ticket, decision Decision) {
	if t.held != nil {
		now, resume := q.now, t.held.resume
		q.callbacks = append(q.callbacks, func() { resume(now, decision) })
		t.held = nil
		q.held = slices.DeleteFunc(q.held, func(other *ticket) bool { return other == t })
	}
}

func (q *queue) endTurn(ticketID uint64) {
	if q.turn.ticketID == ticketID {
		q.turn = turn{}
	}
}

// endTurnOfNonce follows a Store in a ballot with nonce. A writer whose Store is refused keeps its ticket.
//
// The next ticket waits for the fsync. Its Prepare then returns the new value, and shows that the value is stable.
func (q *queue) endTurnOfNonce(nonce uint64, isAdmitted bool) {
	var ticketID uint64
	if q.turn.nonce == nonce && q.turn.ticketID != 0 {
		ticketID = q.turn.ticketID
		q.turn = turn{}
		if isAdmitted && nonce != q.syncedNonce {
			q.turn = turn{nonce: nonce, protectedUntil: q.now + maxHoldTime/2}
		}
	}
	if !isAdmitted {
		return
	}
	q.removeTicket(q.tickets[ticketID])
	if index := slices.IndexFunc(q.held, func(t *ticket) bool { return t.held.nonce == nonce }); index >= 0 {
		q.removeTicket(q.held[index])
	}
}

// declinesQueries reports whether a writer needs the plain writers to pause. A plain ticket alone does not,
// because a write in a shared ballot finishes it, and because steady plain writers would never leave the queue.
func (q *queue) declinesQueries() bool {
	return q.turn.ticketID != 0 || len(q.held) > 0 || q.readyEditCount > 0
}
