package queue

import (
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
)

// This file lets the writer that has the turn store several batches (docs/conditional-writes.md, "Series of batches").

// series is the progress of the current turn. The zero series means that the writer has sent no Store with KeepsTurn.
type series struct {
	nonce uint64 // of the turn
	// valueIDs are those of the values that the turn has replaced. An announcement for one of them is still valid.
	valueIDs []uint64
}

// delivery says that the server has sent a ticket's announcement to the writer that has the turn.
type delivery struct {
	nonce uint64 // of that turn
	// If the ticket still needs a turn after dueStoreCount Stores, the writer has omitted the announcement.
	dueStoreCount int
}

// extendTurn follows a Store with KeepsTurn, and precedes recordVersion. It reports whether the writer keeps the turn.
func (q *queue) extendTurn(version wire.Version) bool {
	if q.turn.ticketID == 0 || q.turn.nonce != version.RecordBallot.Nonce || len(q.series.valueIDs) >= wire.MaxSeriesCount {
		return false
	}
	if q.newest.Less(version) { // Otherwise the Store is a repetition.
		q.series = series{q.turn.nonce, append(q.series.valueIDs, q.newest.ValueID())}
		q.turn.protectedUntil = q.now + q.turn.minTurn
	}
	return true
}

// endSeriesWithTurn invites the patches again whose announcements only the writer of a past turn could use.
func (q *queue) endSeriesWithTurn() {
	if q.series.nonce != 0 && (q.turn.ticketID == 0 || q.turn.nonce != q.series.nonce) {
		q.series = series{}
		q.inviteAgain()
	}
}

// isValidInSeries reports whether the writer that has the turn may still apply the announcement of t to a later value.
func (q *queue) isValidInSeries(t *ticket) bool {
	isOmitted := t.delivery.nonce == q.series.nonce && len(q.series.valueIDs) >= t.delivery.dueStoreCount
	return slices.Contains(q.series.valueIDs, t.baseID) && !isOmitted
}

// collectNextBatch executes a wire.TicketCollectNext of t, which may be nil. The writer sends
// that beside a Store, and applies the announcements in the Store after that one.
func (q *queue) collectNextBatch(t *ticket) *wire.TicketReply {
	if t == nil || t.id != q.turn.ticketID {
		return &wire.TicketReply{}
	}
	return &wire.TicketReply{State: wire.TicketHasTurn, Announcements: q.collectAnnouncements(t, false)}
}
