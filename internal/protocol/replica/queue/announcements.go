package queue

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// offer is the part of a ticket that lets the writer with the turn execute its request.
// A patch's announcement is valid for one value only, so the queue invites it again after each new value.
type offer struct {
	announcement []byte // immutable; may be nil
	patchBytes   int    // 0 unless the request is a patch
	baseID       uint64 // of a patch's announcement
	isInvited    bool
	// Until awaitedUntil, the writer of another patch gets no turn while this one is invited. Without
	// that wait, busy clients would answer each invitation too late, and every batch would be small.
	awaitedUntil time.Duration
}

func (q *queue) storeAnnouncement(t *ticket, arguments *wire.TicketRequest) {
	t.patchBytes = int(arguments.PatchBytes)
	addedBytes := len(arguments.Announcement) - len(t.announcement)
	if len(arguments.Announcement) > 0 && q.budget.hasSpace(t.clientID, addedBytes) {
		t.announcement = slices.Clone(arguments.Announcement)
		t.baseID = arguments.BaseID
		q.budget.addBytes(t.clientID, addedBytes)
	}
}

// recordVersion takes any version that the server holds.
func (q *queue) recordVersion(version wire.Version) {
	if !q.newest.Less(version) {
		return
	}
	if version.ValueID() != q.newest.ValueID() {
		for _, t := range q.tickets {
			t.awaitedUntil = q.now + t.lease/4
		}
	}
	q.newest = version
}

// listBatch returns the earliest tickets whose announcements fit in one reply.
func (q *queue) listBatch() (batch []*ticket) {
	freeBytes := wire.MaxCollectBytes
	for _, t := range q.tickets {
		byteCount := max(len(t.announcement), t.patchBytes)
		if byteCount == 0 || !t.needsTurn(q.now) {
			continue
		}
		freeBytes -= wire.QueueItemOverheadBytes + byteCount
		if freeBytes < 0 || len(batch) == wire.MaxBatchCount {
			break
		}
		batch = append(batch, t)
	}
	return batch
}

func (q *queue) hasValidAnnouncement(t *ticket) bool {
	return t.announcement != nil && (t.patchBytes == 0 || t.baseID == q.newest.ValueID())
}

// updateInvitations invites the patches of the next batch that are not announced for the newest value.
func (q *queue) updateInvitations() {
	for _, t := range q.tickets {
		t.isInvited = false
	}
	for _, t := range q.listBatch() {
		t.isInvited = !q.hasValidAnnouncement(t)
	}
}

// awaitsAnnouncements reports whether the turn of first should wait for a larger batch.
func (q *queue) awaitsAnnouncements(first *ticket) bool {
	isAwaited := func(t *ticket) bool { return t != first && t.isInvited && q.now < t.awaitedUntil }
	return first != nil && first.patchBytes > 0 && slices.ContainsFunc(q.tickets, isAwaited)
}

func (q *queue) collectAnnouncements(collector *ticket) (announcements [][]byte) {
	for _, t := range q.listBatch() {
		if t != collector && q.hasValidAnnouncement(t) {
			announcements = append(announcements, t.announcement)
		}
	}
	return announcements
}
