package queue

import (
	"cmp"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/requesttable"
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
	tickets []*ticket // in ascending order
	turn    turn
	newest  wire.Version // the highest version that the server is known to hold
	// lastStore finishes a ticket that arrives after the version which decides it. Its call has
	// the result from other members, so the ticket would block this member's queue for its lease.
	lastStore storedTable
	// syncedNonce is that of the last version that became durable. HandleSync can overtake HandleStore.
	syncedNonce uint64
	// abandonedCount tickets have expired at the front of the queue since the last Prepare of a ticket.
	abandonedCount int
	budget         *budget

	// These last for one call of Table.updateQueue.
	now           time.Duration
	hasSharedTurn bool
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
	expiresAt time.Duration

	subscription subscription
	held         *heldPrepare // nil unless its Prepare awaits the turn
	completion
	offer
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

func compareTickets(a, b *ticket) int {
	return cmp.Or(a.order.Compare(b.order), cmp.Compare(a.unixMicro, b.unixMicro), cmp.Compare(a.id, b.id))
}

func (q *queue) isEmpty() bool { return len(q.tickets) == 0 && q.turn.ticketID == 0 }

func (q *queue) findTicket(id uint64) *ticket {
	for _, t := range q.tickets {
		if t.id == id {
			return t
		}
	}
	return nil
}

// listFirst returns up to maxNextCount of the earliest tickets that need a turn.
func (q *queue) listFirst() (first []*ticket) {
	for _, t := range q.tickets {
		if t.needsTurn(q.now) {
			first = append(first, t)
		}
		if len(first) == maxNextCount {
			break
		}
	}
	return first
}

// computeState takes the result of listFirst. A ticket that an earlier writer
// may finish is next only at the very front, because its Prepare would usually be wasted.
func (q *queue) computeState(t *ticket, first []*ticket) wire.TicketState {
	index := slices.Index(first, t)
	mayBeFinished := t.announcement != nil || t.patchBytes > 0 || t.hasEndPosition()
	switch {
	case t.result != nil:
		return t.result.State
	case t.id == q.turn.ticketID:
		return wire.TicketHasTurn
	case index == 0, index > 0 && !mayBeFinished:
		return wire.TicketIsNext
	case t.isInvited:
		return wire.TicketInvited
	}
	return wire.TicketWaiting
}

func (q *queue) handleTicket(request *wire.Request, state RecordState, caller Caller) *wire.TicketReply {
	arguments, t := request.Ticket, q.findTicket(request.TicketID)
	lease := min(arguments.Lease, wire.MaxLease)
	switch arguments.Action {
	case wire.TicketRelease:
		q.endTurn(request.TicketID)
		q.removeTickets(func(other *ticket) bool { return other == t })
		return &wire.TicketReply{}
	case wire.TicketRenew:
		if t != nil {
			t.expiresAt = q.now + lease
		}
		return &wire.TicketReply{}
	case wire.TicketWait:
		q.endTurn(request.TicketID)
	}
	q.recordVersion(state.Highest)
	isNew := t == nil
	if isNew {
		if !q.hasSpaceForTicket(caller.ClientID) {
			return nil
		}
		t = q.addTicket(request, caller.ClientID)
	}
	if t.order != arguments.Order {
		t.order = arguments.Order
		slices.SortFunc(q.tickets, compareTickets)
	}
	t.lease = lease
	t.setGoal(arguments)
	if isNew {
		t.coverIfReached(q.now, state.Highest.Position())
		if requesttable.MayContainID(q.lastStore.encoded, t.requestID) {
			q.findEntries([]*ticket{t}, q.lastStore.version, q.lastStore.encoded)
		}
	}
	t.finishIfDecided(state.Committed)
	q.storeAnnouncement(t, arguments)
	q.updateInvitations()
	t.subscription = subscription{
		sendFollowUp:   caller.SendFollowUp,
		expiresAt:      q.now + min(request.Window, wire.MaxTicketWindow),
		remainingCount: wire.MaxFollowUpCount,
		collects:       arguments.Action == wire.TicketCollect,
	}
	t.expiresAt = t.subscription.expiresAt + lease
	return q.reportState(t, q.computeState(t, q.listFirst()))
}

func (q *queue) addTicket(request *wire.Request, clientID string) *ticket {
	arguments := request.Ticket
	t := &ticket{
		id: request.TicketID, order: arguments.Order, unixMicro: arguments.UnixMicro,
		clientID: clientID, isPlain: arguments.IsPlain,
	}
	index, _ := slices.BinarySearchFunc(q.tickets, t, compareTickets)
	q.tickets = slices.Insert(q.tickets, index, t)
	q.budget.addBytes(clientID, ticketOverheadBytes)
	return t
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
	}
	if state == wire.TicketHasTurn && t.subscription.collects {
		t.subscription.collects = false
		reply.Announcements = q.collectAnnouncements(t)
	}
	t.subscription.reportedState = state
	t.subscription.reportedValueID = q.newest.ValueID()
	return &reply
}

// notifyTickets sends a follow-up to each subscribed ticket whose state has changed.
func (q *queue) notifyTickets() {
	first := q.listFirst()
	for _, t := range q.tickets {
		state, open := q.computeState(t, first), &t.subscription
		isInvitedAgain := state == wire.TicketInvited && open.reportedValueID != q.newest.ValueID()
		hasChanged := state != open.reportedState || isInvitedAgain
		if !hasChanged || q.now >= open.expiresAt || open.remainingCount == 0 {
			continue
		}
		open.remainingCount--
		send, reply := open.sendFollowUp, q.reportState(t, state)
		q.callbacks = append(q.callbacks, func() { send(reply) })
	}
}

func (q *queue) removeExpired() {
	needsTurn := func(t *ticket) bool { return t.needsTurn(q.now) }
	if index := slices.IndexFunc(q.tickets, needsTurn); index >= 0 && q.tickets[index].expiresAt <= q.now {
		q.abandonedCount++
	}
	q.removeTickets(func(t *ticket) bool { return t.expiresAt <= q.now })
	if q.now >= q.turn.protectedUntil && q.findTicket(q.turn.ticketID) == nil {
		q.turn = turn{}
	}
}

func (q *queue) removeTickets(isRemoved func(*ticket) bool) {
	q.tickets = slices.DeleteFunc(q.tickets, func(t *ticket) bool {
		if !isRemoved(t) {
			return false
		}
		q.endTurn(t.id)
		q.resumePrepare(t, Decline)
		q.budget.addBytes(t.clientID, -ticketOverheadBytes-len(t.announcement))
		return true
	})
}
