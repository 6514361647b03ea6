package queue

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// maxNextCount is how many tickets, with the one that has the turn, may send a Prepare. A follow-up and the
// Prepare that answers it take as long as a turn, so with fewer the record would be idle between turns.
const maxNextCount = 3

// minAbandonedCount first tickets that expire in a row let a writer without a ticket take a free turn. If calls give up without
// a release, each ticket can outlast the call of the next, and then no ticket of a running call ever comes first.
const minAbandonedCount = 3

// queue holds the writers of one record.
type queue struct {
	tickets            map[uint64]*ticket // by ID
	clientTicketCounts map[string]int
	timers             timerHeap
	ready              ticketList // those that need a turn
	readyEditCount     int        // those of ready that are no plain write
	offers             offerList
	held               []*ticket // those whose Prepare awaits the turn
	awaited            []*ticket // includes those for whose announcements the next turn waits

	turn   turn
	series series
	newest wire.Version // the highest version that the server is known to hold
	// lastStore finishes a ticket that arrives after the version which decides it. Its call has
	// the result from other members, so the ticket would block this member's queue for its lease.
	lastStore storedTable
	// coveredUntil is the latest one of any ticket since the last empty ballot of a reader.
	coveredUntil time.Duration
	// lastCommitted has finished all tickets that it decides.
	lastCommitted wire.Version
	// syncedNonce is that of the last version that became durable. HandleSync can overtake HandleStore.
	syncedNonce uint64
	// abandonedCount tickets have expired at the front of the queue since the last Prepare of a ticket.
	abandonedCount int
	budget         *budget

	// These last for one call of Table.updateQueue.
	now           time.Duration
	hasSharedTurn bool
	changed       []*ticket // those whose state may differ from the reported one
	callbacks     []func()
}

// ticket is one waiting call.
type ticket struct {
	id        uint64
	order     wire.Position
	unixMicro uint64
	clientID  string
	isPlain   bool
	lease     time.Duration
	addedAt   time.Duration
	expiresAt time.Duration

	subscription subscription
	held         *heldPrepare // nil unless its Prepare awaits the turn
	completion
	offer
	indexEntry
}

// subscription is a ticket's latest request, to which the follow-ups belong.
type subscription struct {
	sendFollowUp    func(*wire.TicketReply)
	expiresAt       time.Duration
	remainingCount  int
	reportedState   wire.TicketState
	reportedValueID uint64 // of the newest version at that time
	collects        bool   // the announcements are still due
}

func (q *queue) isEmpty() bool { return len(q.tickets) == 0 && q.turn.ticketID == 0 }

// listFirst returns up to maxNextCount of the earliest tickets that need a turn. The next change of q invalidates the result.
func (q *queue) listFirst() []*ticket { return q.ready[:min(len(q.ready), maxNextCount)] }

// markFront marks the tickets whose state depends on their position or on the turn.
func (q *queue) markFront() {
	for _, t := range q.listFirst() {
		q.markChanged(t)
	}
	q.markChanged(q.tickets[q.turn.ticketID])
}

// computeState makes a ticket that an earlier writer may finish next only at
// the very front, because its Prepare would usually be wasted.
func (q *queue) computeState(t *ticket) wire.TicketState {
	index := slices.Index(q.listFirst(), t)
	mayBeFinished := t.announcement != nil || t.patchBytes > 0 || t.hasEndPosition()
	switch {
	case t.result != nil:
		return t.result.State
	case t.id == q.turn.ticketID:
		return wire.TicketHasTurn
	case index == 0, index > 0 && !mayBeFinished:
		return wire.TicketIsNext
	case q.isInvited(t):
		return wire.TicketInvited
	}
	return wire.TicketWaiting
}

func (q *queue) handleTicket(request *wire.Request, state RecordState, caller Caller) *wire.TicketReply {
	arguments, t := request.Ticket, q.tickets[request.TicketID]
	lease := min(arguments.Lease, wire.MaxLease)
	switch arguments.Action {
	case wire.TicketRelease:
		q.endTurn(request.TicketID)
		q.removeTicket(t)
		return &wire.TicketReply{}
	case wire.TicketRenew, wire.TicketCollectNext:
		if t != nil {
			t.expiresAt = q.now + lease
			q.updateTimer(t)
		}
		if arguments.Action == wire.TicketCollectNext {
			return q.collectNextBatch(t)
		}
		return &wire.TicketReply{}
	case wire.TicketWait, wire.TicketJoin, wire.TicketJoinLate:
		q.endTurn(request.TicketID)
	}
	q.recordVersion(state.Highest)
	isNew := t == nil
	switch {
	case isNew && q.refusesAction(arguments.Action):
		return &wire.TicketReply{State: wire.TicketRefused}
	case isNew && !q.hasSpaceForTicket(caller.ClientID):
		return nil
	case isNew:
		t = &ticket{
			id: request.TicketID, unixMicro: arguments.UnixMicro, clientID: caller.ClientID,
			isPlain: arguments.IsPlain, addedAt: q.now,
		}
		q.insertTicket(t)
	}
	if t.order != arguments.Order {
		q.setReady(t, false)
		t.order = arguments.Order
	}
	t.lease = lease
	t.setGoal(arguments)
	if isNew {
		t.coverIfReached(q.now, state.Highest.Position())
		t.coverIfRecorded(q.now, &q.lastStore)
	}
	t.finishIfDecided(state.Committed)
	q.storeAnnouncement(t, arguments)
	t.subscription = subscription{
		sendFollowUp:   caller.SendFollowUp,
		expiresAt:      q.now + min(request.Window, wire.MaxTicketWindow),
		remainingCount: wire.MaxFollowUpCount,
		collects:       arguments.Action == wire.TicketCollect,
	}
	t.expiresAt = t.subscription.expiresAt + lease
	q.updateIndexes(t)
	return q.reportState(t, q.computeState(t))
}

// reportState returns the message that tells the call of t about state. From then on the call has no
// reason to wait for the end of its window, so a call that has crashed delays the others only by its lease.
func (q *queue) reportState(t *ticket, state wire.TicketState) *wire.TicketReply {
	reply := wire.TicketReply{State: state}
	if t.result != nil {
		reply = *t.result
	}
	reply.HasAnnouncement = t.announcement != nil
	if state == wire.TicketInvited {
		reply.Version = q.newest
	} else if state != wire.TicketWaiting {
		t.expiresAt = min(t.expiresAt, q.now+t.lease)
		q.updateTimer(t)
	}
	if state == wire.TicketHasTurn && t.subscription.collects {
		t.subscription.collects = false
		reply.Announcements = q.collectAnnouncements(t, true)
	}
	t.subscription.reportedState = state
	t.subscription.reportedValueID = q.newest.ValueID()
	return &reply
}

// notifyTickets sends a follow-up to each subscribed ticket whose state has changed.
func (q *queue) notifyTickets() {
	slices.SortFunc(q.changed, compareTickets) // The next writers learn first.
	for _, t := range q.changed {
		t.isChanged = false
		state, open := q.computeState(t), &t.subscription
		isInvitedAgain := state == wire.TicketInvited && open.reportedValueID != q.newest.ValueID()
		hasChanged := state != open.reportedState || isInvitedAgain
		if !hasChanged || q.now >= open.expiresAt || open.remainingCount == 0 {
			continue
		}
		open.remainingCount--
		send, reply := open.sendFollowUp, q.reportState(t, state)
		q.callbacks = append(q.callbacks, func() { send(reply) })
	}
	clear(q.changed)
	q.changed = q.changed[:0]
}

// runTimers removes the expired tickets, and lets those take a turn that have waited in vain for a Commit.
func (q *queue) runTimers() {
	due := q.timers.appendDue(nil, 0, q.now)
	for _, t := range due {
		q.updateIndexes(t)
	}
	if len(q.ready) > 0 && q.ready[0].expiresAt <= q.now {
		q.abandonedCount++
	}
	for _, t := range due {
		if t.expiresAt <= q.now {
			q.removeTicket(t)
		}
	}
	if q.now >= q.turn.protectedUntil && q.tickets[q.turn.ticketID] == nil {
		q.turn = turn{}
	}
}
