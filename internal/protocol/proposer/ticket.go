package proposer

import (
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file keeps a call's ticket in the record's queue (docs/conditional-writes.md). It affects only speed.

const (
	// A writer that crashes delays the queue by its lease, which is leaseRoundCount rounds and at least minLease.
	leaseRoundCount = 4
	minLease        = 250 * time.Millisecond
	// minTurn exceeds the round trip in which a writer answers its promises with its Store, also on a busy link.
	minTurn = 100 * time.Millisecond
	// While Request.Change runs, a call renews its ticket for minRenewalTime, or for twice its longest earlier run.
	minRenewalTime = 2 * time.Second
	// maxRenewalTime leaves the writers behind a call that hangs half of the default timeout.
	maxRenewalTime = 5 * time.Second
	// minExtendingDeclineCount declined turns extend the renewals of each round.
	minExtendingDeclineCount = 3
	// maxTransferTimePerByte is what a value needs for its copies to 16 members over a link of 2 Mbit/s.
	maxTransferTimePerByte = 16 * 4 * time.Microsecond
)

// ticketState says what the members may hold for a call.
type ticketState uint8

const (
	ticketAbsent   ticketState = iota
	ticketOnlyTurn             // a Prepare may have found the queue empty, and so got the turn without a ticket
	ticketQueued
)

// ticket is one call's position in the queue. A call takes a position only once it has met another writer.
type ticket struct {
	id    uint64
	state ticketState
	// order, unless nil, is the record's position at the call's first failed attempt. Positions
	// serve as the clock that all clients share.
	order *wire.Position
	// takenAt is about the members' time at which the ticket reaches them. It breaks ties of order, so that few
	// tickets overtake one whose Prepare is on its way. The two would each have the turn on a part of the group.
	takenAt time.Time
	// isDemoted replaces order by demotedOrder.
	isDemoted bool
	// committed is the highest result of register.PrepareResult.Committed.
	committed wire.Position
	// ignoresPassing is set once a version has passed the ticket's end position without deciding the request.
	ignoresPassing bool
	// hasFailedStore makes the call insist on its turn. The members would let
	// its ticket wait for the Commit of its own version, which nobody sends.
	hasFailedStore bool

	// roundTime is twice the shortest time in which b+1 members have answered a poll, or 0 before the first.
	// Lost messages rarely inflate that, so a client with a bad link gets no long lease.
	roundTime time.Duration
	// quorumRoundTrip covers the far members that a round needs although b+1 are near.
	quorumRoundTrip time.Duration
	longestChange   time.Duration
	longestAttempt  time.Duration
	largestBytes    int    // of the values that the call has read or sent
	stopRenewals    func() // nil unless they run
}

// estimateTransferTime is the duration of the longest attempt, as far as the size of the value explains it.
func (t *ticket) estimateTransferTime() time.Duration {
	if t.largestBytes <= wire.MaxPendingValueBytes {
		return 0
	}
	return min(t.longestAttempt, time.Duration(t.largestBytes)*maxTransferTimePerByte)
}

func (t *ticket) getRoundTime() time.Duration { return max(t.roundTime, 2*t.quorumRoundTrip) }

// computeLease allows for renewals that wait behind the copies of a large value.
func (t *ticket) computeLease() time.Duration {
	return min(max(minLease, leaseRoundCount*t.getRoundTime())+2*t.estimateTransferTime(), wire.MaxLease)
}

// computeMinTurn covers the time from a near member's promise to its Store, which follows the q-th reply.
// A lossy link inflates quorumTime, so the lease limits its effect.
func (t *ticket) computeMinTurn(quorumTime time.Duration) time.Duration {
	return max(minTurn, t.getRoundTime()*3/2, min(quorumTime*3/2, t.computeLease())) + t.estimateTransferTime()
}

func (t *ticket) recordPollDuration(duration time.Duration) {
	if duration > 0 && (t.roundTime == 0 || 2*duration < t.roundTime) {
		t.roundTime = 2 * duration
	}
}

func (t *ticket) recordPrepare(prepared *register.PrepareResult) {
	t.largestBytes = max(t.largestBytes, len(prepared.Base.Value))
	if t.committed.Less(prepared.Committed) {
		t.committed = prepared.Committed
	}
}

// recordStore saves a write its release, because the Store has removed its ticket.
func (t *ticket) recordStore(valueBytes int, hasEndedTurn bool) {
	t.largestBytes = max(t.largestBytes, valueBytes)
	if hasEndedTurn {
		t.state = ticketAbsent
	}
}

func (t *ticket) endRenewals() {
	if t.stopRenewals != nil {
		t.stopRenewals()
		t.stopRenewals = nil
	}
}

// computeEndPosition returns the position from which another writer's version probably decides the request, or zero.
func (c *call) computeEndPosition() wire.Position {
	switch {
	case c.ticket.ignoresPassing, c.ticket.hasFailedStore:
	case c.request.isPlain():
		return wire.Position{Counter: c.targetCounter}
	case c.request.expectsOneETag():
		return c.request.Expected.NextSlot().Position()
	}
	return wire.Position{}
}

func (c *call) newTicketRequest(action wire.TicketAction, window time.Duration) *wire.Request {
	arguments := &wire.TicketRequest{Action: action, Lease: c.ticket.computeLease()}
	if action == wire.TicketWait || action.MayBeRefused() || action == wire.TicketCollect {
		arguments.Order = c.ticket.getOrder()
		arguments.UnixMicro = uint64(c.ticket.takenAt.UnixMicro())
		arguments.IsPlain = c.request.isPlain()
		if !c.ticket.hasFailedStore {
			arguments.RequestID = c.id
		}
		arguments.PatchBytes = c.countPatchBytes()
		arguments.EndPosition = c.computeEndPosition()
	}
	return &wire.Request{Kind: wire.KindTicket, Record: c.request.Record, TicketID: c.ticket.id, Window: window, Ticket: arguments}
}

// beginTurn precedes each Prepare.
func (c *call) beginTurn() {
	t := &c.ticket
	t.endRenewals()
	c.collection = nil
	c.series = series{}
	if t.state != ticketQueued {
		t.state = ticketOnlyTurn
		return
	}
	if c.request.canJoinBatch() {
		c.collection = c.env.SendTicket(c.newTicketRequest(wire.TicketCollect, minLease))
	}
	c.renewDuringRound()
}

// renewDuringRound allows no time for lost messages, so that one client with a bad link delays the others only briefly.
// Repeated declines suggest that the ticket expires while the round waits for a slot of the client, so it then allows for that wait.
func (c *call) renewDuringRound() {
	duration := c.ticket.computeLease()
	if c.contention.declinedTurnCount >= minExtendingDeclineCount {
		duration = max(duration, min(2*c.contention.attemptDuration, maxRenewalTime))
	}
	c.renewTicket(duration)
}

// runChange calls change, which may be the application's and may be slow.
func (c *call) runChange(change Change, base register.ReadResult, slot wire.Version) (Effect, error) {
	c.renewTicket(min(max(minRenewalTime, 2*c.ticket.longestChange), maxRenewalTime))
	startedAt := c.env.Now()
	effect, err := change(base, slot)
	c.ticket.longestChange = max(c.ticket.longestChange, c.env.Now().Sub(startedAt))
	c.renewDuringRound()
	return effect, err
}

// renewTicket replaces the renewals in the background by ones that last for duration. They are frequent,
// because a server has no timer for each turn: a renewal also makes it end an earlier turn that has expired.
func (c *call) renewTicket(duration time.Duration) {
	const renewalsPerLease = 5
	t := &c.ticket
	t.endRenewals()
	if t.state == ticketQueued {
		interval := t.computeLease() / renewalsPerLease
		t.stopRenewals = c.env.RepeatTicket(c.newTicketRequest(wire.TicketRenew, 0), interval, int(duration/interval))
	}
}

// releaseTicket spares the next writer the wait for the lease.
func (c *call) releaseTicket() {
	c.ticket.endRenewals()
	if c.ticket.state != ticketAbsent {
		c.env.SendTicket(c.newTicketRequest(wire.TicketRelease, 0))
		c.ticket.state = ticketAbsent
	}
}
