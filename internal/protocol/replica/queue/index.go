package queue

import (
	"cmp"
	"container/heap"
	"slices"
	"time"
)

// This file keeps the indexes of a queue, with which a request visits only the tickets whose state it changes.
// Only a new version visits all tickets, and it finishes or invites most of them.

// indexEntry says where a ticket is in the indexes. Only updateIndexes and the types of this file write it.
type indexEntry struct {
	isReady    bool
	isChanged  bool
	isAwaited  bool
	isInWindow bool
	offerBytes int // 0 unless the ticket is in queue.offers

	wakeAt     time.Duration
	timerIndex int
}

func compareTickets(a, b *ticket) int {
	return cmp.Or(a.order.Compare(b.order), cmp.Compare(a.unixMicro, b.unixMicro), cmp.Compare(a.id, b.id))
}

// ticketList is in ascending order. A change moves at most maxTicketCount pointers, which is faster than a tree.
type ticketList []*ticket

func (l *ticketList) insertTicket(t *ticket) (index int) {
	index, _ = slices.BinarySearchFunc(*l, t, compareTickets)
	*l = slices.Insert(*l, index, t)
	return index
}

func (l *ticketList) removeTicket(t *ticket) {
	index, _ := slices.BinarySearchFunc(*l, t, compareTickets)
	*l = slices.Delete(*l, index, index+1)
}

// timerHeap has every ticket of a queue, by the time at which it expires or needs a turn again.
type timerHeap []*ticket

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(i, j int) bool { return h[i].wakeAt < h[j].wakeAt }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].timerIndex = i
	h[j].timerIndex = j
}

func (h *timerHeap) Push(element any) {
	t := element.(*ticket)
	t.timerIndex = len(*h)
	*h = append(*h, t)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	*h = slices.Delete(*h, last, last+1)
	return t
}

// appendDue appends the tickets at and below index whose wakeAt has come.
func (h timerHeap) appendDue(due []*ticket, index int, now time.Duration) []*ticket {
	if index >= len(h) || now < h[index].wakeAt {
		return due
	}
	due = h.appendDue(append(due, h[index]), 2*index+1, now)
	return h.appendDue(due, 2*index+2, now)
}

// updateIndexes must follow every change of t.
func (q *queue) updateIndexes(t *ticket) {
	q.setReady(t, t.needsTurn(q.now))
	q.updateTimer(t)
	q.markChanged(t)
}

// setReady adds t to the tickets that need a turn, or removes it.
func (q *queue) setReady(t *ticket, isReady bool) {
	offerBytes := 0
	if isReady {
		offerBytes = t.countOfferBytes()
	}
	q.setOfferBytes(t, offerBytes)
	if t.isReady == isReady {
		return
	}
	t.isReady = isReady
	addedCount := 1
	if isReady {
		q.ready.insertTicket(t)
	} else {
		q.ready.removeTicket(t)
		addedCount = -1
	}
	if !t.isPlain {
		q.readyEditCount += addedCount
	}
}

func (q *queue) updateTimer(t *ticket) {
	t.wakeAt = t.expiresAt
	if t.result == nil && q.now < t.coveredUntil {
		t.wakeAt = min(t.wakeAt, t.coveredUntil)
		q.coveredUntil = max(q.coveredUntil, t.coveredUntil)
	}
	heap.Fix(&q.timers, t.timerIndex)
}

// markChanged makes notifyTickets and awaitsAnnouncements consider t, which may be nil.
func (q *queue) markChanged(t *ticket) {
	if t == nil {
		return
	}
	if !t.isChanged {
		t.isChanged = true
		q.changed = append(q.changed, t)
	}
	if !t.isAwaited && q.now < t.awaitedUntil {
		t.isAwaited = true
		q.awaited = append(q.awaited, t)
	}
}

// listAll returns a copy, so that the caller may update the indexes.
func (q *queue) listAll() []*ticket { return slices.Clone(q.timers) }

func (q *queue) insertTicket(t *ticket) {
	if q.tickets == nil {
		q.tickets = map[uint64]*ticket{}
		q.clientTicketCounts = map[string]int{}
	}
	q.tickets[t.id] = t
	q.clientTicketCounts[t.clientID]++
	heap.Push(&q.timers, t)
	q.budget.addBytes(t.clientID, ticketOverheadBytes)
}

// removeTicket does nothing if t is nil.
func (q *queue) removeTicket(t *ticket) {
	if t == nil {
		return
	}
	q.endTurn(t.id)
	q.resumePrepare(t, Decline)
	q.setReady(t, false)
	heap.Remove(&q.timers, t.timerIndex)
	delete(q.tickets, t.id)
	if q.clientTicketCounts[t.clientID]--; q.clientTicketCounts[t.clientID] == 0 {
		delete(q.clientTicketCounts, t.clientID)
	}
	t.subscription = subscription{}
	q.budget.addBytes(t.clientID, -ticketOverheadBytes-len(t.announcement))
}
