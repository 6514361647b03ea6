package queue

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// maxPendingResultCount bounds the uncommitted versions for which a ticket remembers its entry.
const maxPendingResultCount = 4

// completion tracks the versions of other writers that decide a ticket's request. A ticket that a stored version
// covers takes no turn for one lease. The Commit of that version then finishes it.
type completion struct {
	requestID   uint64
	endPosition wire.Position

	coveredUntil   time.Duration
	pendingResults []pendingResult
	result         *wire.TicketReply // nil until the ticket is finished
}

// pendingResult is the result that a ticket gets if the server commits version.
type pendingResult struct {
	version wire.Version
	result  *wire.TicketReply
}

func (c *completion) hasEndPosition() bool { return c.endPosition != wire.Position{} }

func (c *completion) isReachedBy(position wire.Position) bool {
	return c.hasEndPosition() && !position.Less(c.endPosition)
}

func (c *completion) needsTurn(now time.Duration) bool {
	return c.result == nil && now >= c.coveredUntil
}

// setGoal lets a ticket take a turn again if its call no longer expects other writers to decide its request.
func (c *completion) setGoal(request *wire.TicketRequest) {
	if request.EndPosition != c.endPosition && c.result != nil && c.result.State == wire.TicketPassed {
		c.result = nil
	}
	if request.EndPosition != c.endPosition || request.RequestID != c.requestID {
		c.coveredUntil = 0
	}
	c.requestID = request.RequestID
	c.endPosition = request.EndPosition
}

// coverIfReached is called once for each version. Otherwise one abandoned version would deny the ticket every turn.
func (t *ticket) coverIfReached(now time.Duration, position wire.Position) {
	if t.isReachedBy(position) {
		t.coveredUntil = now + t.lease
	}
}

// coverTickets follows the admission of version, whose request table the server has verified.
func (q *queue) coverTickets(version wire.Version, encodedTable []byte) {
	for _, t := range q.tickets {
		t.coverIfReached(q.now, version.Position())
	}
	q.findEntries(q.tickets, version, encodedTable)
	q.forgetLastStore()
	if len(q.tickets) > 0 && q.budget.hasSpace("", len(encodedTable)) {
		q.lastStore = storedTable{version, slices.Clone(encodedTable)}
		q.budget.addBytes("", len(encodedTable))
	}
}

// uncoverTickets follows a reader's empty ballot. Members have refused the newest version, so
// the tickets would wait in vain for its Commit, and the record would be unreadable for their lease.
func (q *queue) uncoverTickets() {
	for _, t := range q.tickets {
		t.coveredUntil = 0
	}
}

// retireTickets follows a Store that the server has refused. If the other members commit version, the calls that it
// decides return without a release. Their tickets therefore expire unless those calls renew them.
func (q *queue) retireTickets(version wire.Version, encodedTable []byte) {
	q.findEntries(q.tickets, version, encodedTable)
	for _, t := range q.tickets {
		t.coverIfReached(q.now, version.Position())
		if t.result == nil && q.now < t.coveredUntil {
			t.expiresAt = min(t.expiresAt, t.coveredUntil)
		}
	}
}

// storedTable is the encoded request table of version.
type storedTable struct {
	version wire.Version
	encoded []byte
}

func (q *queue) forgetLastStore() {
	q.budget.addBytes("", -len(q.lastStore.encoded))
	q.lastStore = storedTable{}
}

// findEntries covers those of tickets whose requests have an entry in the table of version.
func (q *queue) findEntries(tickets []*ticket, version wire.Version, encodedTable []byte) {
	// The copies of a request have separate tickets.
	ticketsByRequestID := map[uint64][]*ticket{}
	for _, t := range tickets {
		if t.requestID != 0 && t.result == nil {
			ticketsByRequestID[t.requestID] = append(ticketsByRequestID[t.requestID], t)
		}
	}
	if len(ticketsByRequestID) == 0 {
		return
	}
	table, err := requesttable.Decode(encodedTable)
	if err != nil {
		return // A later release's format makes each writer look for its entry in its own turn.
	}
	for _, entry := range table.Entries {
		for _, t := range ticketsByRequestID[entry.ID] {
			result := &wire.TicketReply{State: wire.TicketRecorded, Version: entry.ETag, Outcome: uint32(entry.Outcome)}
			if len(t.pendingResults) == maxPendingResultCount {
				t.pendingResults = slices.Delete(t.pendingResults, 0, 1)
			}
			t.pendingResults = append(t.pendingResults, pendingResult{version, result})
			t.coveredUntil = q.now + t.lease
		}
	}
}

// finishIfDecided sets the result if committed, which the server has committed, decides the request.
func (c *completion) finishIfDecided(committed wire.Version) {
	if c.result != nil {
		return
	}
	for _, pending := range c.pendingResults {
		if pending.version == committed {
			c.result = pending.result
			return
		}
	}
	if c.isReachedBy(committed.Position()) {
		c.result = &wire.TicketReply{State: wire.TicketPassed, Version: committed}
	}
}
