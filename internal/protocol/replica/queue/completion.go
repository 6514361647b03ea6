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
	stored := storedTable{version: version, encoded: encodedTable}
	offerCount := len(q.offers.tickets)
	q.findEntries(&stored)
	for _, t := range q.listAll() {
		t.coverIfReached(q.now, version.Position())
		q.updateIndexesIfCovered(t)
	}
	q.adaptWindow(offerCount - len(q.offers.tickets))
	q.forgetLastStore()
	if byteCount := stored.countBytes(); len(q.tickets) > 0 && q.budget.hasSpace("", byteCount) {
		stored.encoded = slices.Clone(encodedTable)
		q.lastStore = stored
		q.budget.addBytes("", byteCount)
	}
}

func (q *queue) updateIndexesIfCovered(t *ticket) {
	if t.result == nil && q.now < t.coveredUntil {
		q.updateIndexes(t)
	}
}

// uncoverTickets follows a reader's empty ballot. Members have refused the newest version, so
// the tickets would wait in vain for its Commit, and the record would be unreadable for their lease.
func (q *queue) uncoverTickets() {
	if q.now >= q.coveredUntil { // All readers that the version blocks send the same Prepare.
		return
	}
	q.coveredUntil = 0
	for _, t := range q.listAll() {
		t.coveredUntil = 0
		q.updateIndexes(t)
	}
}

// retireTickets follows a Store that the server has refused. If the other members commit version, the calls that it
// decides return without a release. Their tickets therefore expire unless those calls renew them.
func (q *queue) retireTickets(version wire.Version, encodedTable []byte) {
	q.findEntries(&storedTable{version: version, encoded: encodedTable})
	for _, t := range q.listAll() {
		t.coverIfReached(q.now, version.Position())
		if t.result == nil && q.now < t.coveredUntil {
			t.expiresAt = min(t.expiresAt, t.coveredUntil)
			q.updateIndexes(t)
		}
	}
}

// storedTable is the request table of version.
type storedTable struct {
	version wire.Version
	encoded []byte
	// entries is nil until a ticket with a request ID needs it.
	entries map[uint64]requesttable.Entry
}

// countBytes includes the entries, whether or not they are decoded yet.
func (s *storedTable) countBytes() int {
	const decodedSizeRatio, maxDecodedBytes = 16, 512 << 10
	return len(s.encoded) + min(decodedSizeRatio*len(s.encoded), maxDecodedBytes)
}

func (s *storedTable) findEntry(requestID uint64) (entry requesttable.Entry, isFound bool) {
	if s.entries == nil {
		// A later release's format makes each writer look for its entry in its own turn.
		table, _ := requesttable.Decode(s.encoded)
		s.entries = make(map[uint64]requesttable.Entry, len(table.Entries))
		for _, entry := range slices.Backward(table.Entries) { // The first entry of an ID counts.
			s.entries[entry.ID] = entry
		}
	}
	entry, isFound = s.entries[requestID]
	return entry, isFound
}

func (q *queue) forgetLastStore() {
	q.budget.addBytes("", -q.lastStore.countBytes())
	q.lastStore = storedTable{}
}

// findEntries covers the tickets whose requests have an entry in stored. The caller updates their indexes.
func (q *queue) findEntries(stored *storedTable) {
	q.lastCommitted = wire.Version{} // The Commit can overtake HandleStore.
	for _, t := range q.timers {
		t.coverIfRecorded(q.now, stored)
	}
}

func (t *ticket) coverIfRecorded(now time.Duration, stored *storedTable) {
	if t.requestID == 0 || t.result != nil || len(stored.encoded) == 0 {
		return
	}
	entry, isFound := stored.findEntry(t.requestID)
	if !isFound {
		return
	}
	if len(t.pendingResults) == maxPendingResultCount {
		t.pendingResults = slices.Delete(t.pendingResults, 0, 1)
	}
	result := &wire.TicketReply{State: wire.TicketRecorded, Version: entry.ETag, Outcome: uint32(entry.Outcome)}
	t.pendingResults = append(t.pendingResults, pendingResult{stored.version, result})
	t.coveredUntil = now + t.lease
}

// finishTickets takes the server's committed version. Readers repeat the Commit of a version.
func (q *queue) finishTickets(committed wire.Version) {
	if committed == q.lastCommitted {
		return
	}
	q.lastCommitted = committed
	for _, t := range q.listAll() {
		if t.result == nil {
			if t.finishIfDecided(committed); t.result != nil {
				q.updateIndexes(t)
			}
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
