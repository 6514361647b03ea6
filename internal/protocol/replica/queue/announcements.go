package queue

import (
	"cmp"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// The queue invites the patches of three batches, because a series collects each batch
// a round trip before its Store, and an invitation takes another one.
const (
	windowBatchCount = 3
	maxWindowBytes   = windowBatchCount * wire.MaxCollectBytes
	maxWindowCount   = windowBatchCount * wire.MaxBatchCount
	// minWindowCount is the lowest result of adaptWindow.
	minWindowCount = 64
)

// offer is the part of a ticket that lets the writer with the turn execute its request.
// A patch's announcement is valid for one value only, so the queue invites it again after each new value.
type offer struct {
	announcement []byte // immutable; may be nil
	patchBytes   int    // 0 unless the request is a patch
	baseID       uint64 // of a patch's announcement
	delivery     delivery
	// Until awaitedUntil, the writer of another patch gets no turn while this one is invited. Without
	// that wait, busy clients would answer each invitation too late, and every batch would be small.
	awaitedUntil time.Duration
}

// offerList has the tickets that need a turn and can join a batch. Its window is the prefix that is invited.
type offerList struct {
	tickets                  ticketList
	totalBytes               int
	windowCount, windowBytes int
	countLimit               int  // of the window; 0 means maxWindowCount
	isCollected              bool // a writer has received announcements since the last Store
}

func (l *offerList) getWindow() []*ticket { return l.tickets[:l.windowCount] }

// countOfferBytes returns the space that the request takes in a batch, or 0 if it cannot join one.
func (o *offer) countOfferBytes() int {
	if byteCount := max(len(o.announcement), o.patchBytes); byteCount > 0 {
		return wire.QueueItemOverheadBytes + byteCount
	}
	return 0
}

// setOfferBytes removes t from the offers if offerBytes is 0.
func (q *queue) setOfferBytes(t *ticket, offerBytes int) {
	l := &q.offers
	if t.offerBytes == offerBytes {
		return
	}
	if t.offerBytes != 0 {
		l.tickets.removeTicket(t)
		q.setInWindow(t, false)
	}
	l.totalBytes += offerBytes - t.offerBytes
	t.offerBytes = offerBytes
	if offerBytes != 0 && l.tickets.insertTicket(t) < l.windowCount {
		q.setInWindow(t, true)
	}
	q.fitWindow()
}

// adaptWindow follows a Store that has decided decidedCount offers. If CPU time is short, most announcements come
// too late for their batch. Inviting them all again for each value would use up that time, and keep the batches small.
func (q *queue) adaptWindow(decidedCount int) {
	if l := &q.offers; l.isCollected {
		l.isCollected = false
		l.countLimit = min(max(windowBatchCount*decidedCount, minWindowCount), maxWindowCount)
		q.fitWindow()
	}
}

func (q *queue) fitWindow() {
	l := &q.offers
	countLimit := cmp.Or(l.countLimit, maxWindowCount)
	for l.windowBytes > maxWindowBytes || l.windowCount > countLimit {
		q.setInWindow(l.tickets[l.windowCount-1], false)
	}
	for l.windowCount < min(len(l.tickets), countLimit) {
		next := l.tickets[l.windowCount]
		if l.windowBytes+next.offerBytes > maxWindowBytes {
			break
		}
		q.setInWindow(next, true)
	}
}

func (q *queue) setInWindow(t *ticket, isInWindow bool) {
	switch l := &q.offers; {
	case t.isInWindow == isInWindow:
		return
	case isInWindow:
		l.windowCount++
		l.windowBytes += t.offerBytes
	default:
		l.windowCount--
		l.windowBytes -= t.offerBytes
	}
	t.isInWindow = isInWindow
	q.markChanged(t)
}

func (q *queue) storeAnnouncement(t *ticket, arguments *wire.TicketRequest) {
	t.patchBytes = int(min(arguments.PatchBytes, wire.MaxAnnouncementBytes))
	addedBytes := len(arguments.Announcement) - len(t.announcement)
	if len(arguments.Announcement) > 0 && q.budget.hasSpace(t.clientID, addedBytes) {
		t.announcement = slices.Clone(arguments.Announcement)
		if t.baseID != arguments.BaseID {
			t.delivery = delivery{}
		}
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
		q.inviteAgain()
	}
	q.newest = version
}

// inviteAgain accompanies each change that makes announcements invalid.
func (q *queue) inviteAgain() {
	q.awaited = nil
	for _, t := range q.timers {
		t.awaitedUntil = q.now + t.lease/4
		t.isAwaited = false
	}
	for _, t := range q.offers.getWindow() {
		q.markChanged(t)
	}
}

func (q *queue) hasValidAnnouncement(t *ticket) bool {
	return t.announcement != nil && (t.patchBytes == 0 || t.baseID == q.newest.ValueID() || q.isValidInSeries(t))
}

// isInvited reports whether t is a patch of the next batches that has no valid announcement.
func (q *queue) isInvited(t *ticket) bool { return t.isInWindow && !q.hasValidAnnouncement(t) }

// awaitsAnnouncements reports whether the turn of first should wait for a larger batch.
func (q *queue) awaitsAnnouncements(first *ticket) bool {
	if first == nil || first.patchBytes == 0 {
		return false
	}
	for index := len(q.awaited) - 1; index >= 0; index-- {
		switch t := q.awaited[index]; {
		case !q.isInvited(t) || q.now >= t.awaitedUntil:
			t.isAwaited = false
			q.awaited = slices.Delete(q.awaited, index, index+1)
		case t != first:
			return true
		}
	}
	return false
}

// collectAnnouncements returns the earliest valid announcements that fit in one reply to collector, which has the turn.
func (q *queue) collectAnnouncements(collector *ticket, isFirstBatch bool) (announcements [][]byte) {
	sent := delivery{nonce: q.turn.nonce, dueStoreCount: 1}
	if !isFirstBatch {
		sent.dueStoreCount = len(q.series.valueIDs) + 2
	}
	q.offers.isCollected = true
	freeBytes := wire.MaxCollectBytes
	for _, t := range q.offers.getWindow() {
		if t == collector || !q.hasValidAnnouncement(t) || (!isFirstBatch && t.delivery.nonce == sent.nonce) {
			continue
		}
		if freeBytes -= t.offerBytes; freeBytes < 0 || len(announcements) == wire.MaxBatchCount {
			break
		}
		t.delivery = sent
		announcements = append(announcements, t.announcement)
	}
	return announcements
}
