package replica

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	// maxTicketCount bounds one record's queue, which each of its requests scans.
	maxTicketCount = 4096
	// maxTicketBytes bounds the memory of all queues. Beyond it, their writers contend without one.
	maxTicketBytes      = 32 << 20
	ticketOverheadBytes = 512 // covers the map entry of a queue that has only this ticket
)

// ticket is the position of one waiting writer.
type ticket struct {
	order     wire.Version
	id        uint64
	clientID  string
	expiresAt time.Duration
	patch     []byte // encrypted and immutable; nil if the writer needs a turn of its own
}

func compareTickets(a, b ticket) int {
	return cmp.Or(wire.CompareVersions(&a.order, &b.order), cmp.Compare(a.id, b.id))
}

func (t *ticket) getCost() int { return ticketOverheadBytes + len(t.patch) }

// queueTable holds the queues of the contended records (docs/auxiliary-patches.md). It is volatile, and it
// ignores the map and the recovery state, because a wrong answer from it costs only time.
type queueTable struct {
	mutex       sync.Mutex
	tickets     map[wire.RecordID][]ticket // ascending
	ticketBytes int
	clientBytes map[string]int // each client's part of ticketBytes
	receipts    receiptTable
}

// hasUsedShare reports whether clientID holds as much of queue, or of the memory of all queues, as is still free.
func (t *queueTable) hasUsedShare(clientID string, queue []ticket) bool {
	ticketCount := 0
	for index := range queue {
		if queue[index].clientID == clientID {
			ticketCount++
		}
	}
	return clientID != "" && (ticketCount >= maxTicketCount-len(queue) || t.clientBytes[clientID] >= maxTicketBytes-t.ticketBytes)
}

func (t *queueTable) addBytes(clientID string, byteCount int) {
	t.ticketBytes += byteCount
	if t.clientBytes[clientID] += byteCount; t.clientBytes[clientID] == 0 {
		delete(t.clientBytes, clientID)
	}
}

func (r *Replica) handleQueueRequest(now time.Duration, clientID string, request *wire.Request, reply *wire.Reply) wire.Status {
	if request.Queue == nil {
		return wire.StatusInvalid
	}
	reply.Queue = new(wire.QueueReply)
	if request.Kind == wire.KindAnnounce {
		p := r.getPartition(request.Record)
		p.mutex.Lock()
		reply.Committed = p.committed.getVersion(request.Record).version
		p.mutex.Unlock()
	}
	t := &r.queues
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeTickets(request.Record, func(next *ticket) bool { return next.expiresAt <= now })
	switch request.Kind {
	case wire.KindAnnounce:
		return t.announceTicket(now, clientID, request, reply.Queue)
	case wire.KindCollect:
		t.collectPatches(request, reply.Queue)
	default:
		t.receipts.addReceipt(request.Record, request.Version, request.Value, request.Queue.FinishedIDs)
		t.removeTickets(request.Record, func(next *ticket) bool { return t.receipts.findFinal(request.Record, next.id) != nil })
	}
	return wire.StatusOK
}

// announceTicket adds, renews or removes a ticket, and reports what lies ahead of it.
func (t *queueTable) announceTicket(now time.Duration, clientID string, request *wire.Request, reply *wire.QueueReply) wire.Status {
	record, lease := request.Record, min(request.Queue.Lease, wire.MaxLease)
	own := ticket{order: request.Version, id: request.Queue.TicketID, clientID: clientID, expiresAt: now + lease}
	if final := t.receipts.findFinal(record, own.id); final != nil {
		reply.Receipts = [][]byte{final}
		return wire.StatusOK
	}
	queue := t.tickets[record]
	index, isQueued := slices.BinarySearchFunc(queue, own, compareTickets)
	reply.TurnCount = countTurns(queue[:index])
	if lease == 0 {
		t.removeTickets(record, func(next *ticket) bool { return next.id == own.id })
		return wire.StatusOK
	}
	freedBytes := 0
	if isQueued {
		own.clientID, own.patch, freedBytes = queue[index].clientID, queue[index].patch, queue[index].getCost()
	}
	if len(request.Value) > 0 {
		own.patch = bytes.Clone(request.Value)
	}
	isFull := t.ticketBytes+own.getCost()-freedBytes > maxTicketBytes || !isQueued && len(queue) == maxTicketCount
	if isFull || own.getCost() > freedBytes && t.hasUsedShare(own.clientID, queue) {
		if reply.TurnCount > 0 {
			return wire.StatusOK // The writer asks again. After a refusal it would contend, and preempt the one that has the turn.
		}
		return wire.StatusOverloaded
	}
	if t.tickets == nil {
		t.tickets, t.clientBytes = map[wire.RecordID][]ticket{}, map[string]int{}
	}
	if isQueued {
		queue[index] = own
	} else {
		t.tickets[record] = slices.Insert(queue, index, own)
	}
	t.addBytes(own.clientID, own.getCost()-freedBytes)
	reply.HasPatch = own.patch != nil
	return wire.StatusOK
}

// countTurns counts one turn for each ticket without a patch, and one for each Collect reply that the patches fill.
func countTurns(tickets []ticket) uint32 {
	var turnCount, patchBytes int
	for index := range tickets {
		if tickets[index].patch == nil {
			turnCount++
		}
		patchBytes += len(tickets[index].patch)
	}
	return uint32(turnCount + (patchBytes+wire.MaxCollectBytes-1)/wire.MaxCollectBytes)
}

// collectPatches returns the receipts first, because a proposer can apply no patch without them.
func (t *queueTable) collectPatches(request *wire.Request, reply *wire.QueueReply) {
	freeBytes := wire.MaxCollectBytes
	appendItem := func(items *[][]byte, item []byte, reservedBytes int) (isAppended bool) {
		cost := wire.QueueItemOverheadBytes + len(item)
		if cost > freeBytes-reservedBytes || len(*items) == wire.MaxBatchCount {
			return false
		}
		*items, freeBytes = append(*items, item), freeBytes-cost
		return true
	}
	for _, next := range t.receipts.listReceipts(request.Record, request.Version) {
		if !appendItem(&reply.Receipts, next.sealed, wire.MaxCollectBytes/2) {
			break
		}
	}
	for _, next := range t.tickets[request.Record] {
		if next.patch != nil && !appendItem(&reply.Patches, next.patch, 0) {
			break
		}
	}
}

func (t *queueTable) removeTickets(record wire.RecordID, isRemoved func(*ticket) bool) {
	queue := t.tickets[record]
	remaining := queue[:0]
	for index := range queue {
		if isRemoved(&queue[index]) {
			t.addBytes(queue[index].clientID, -queue[index].getCost())
		} else {
			remaining = append(remaining, queue[index])
		}
	}
	clear(queue[len(remaining):])
	if len(remaining) == 0 {
		delete(t.tickets, record)
	} else {
		t.tickets[record] = remaining
	}
}

// expireTickets frees the queues whose writers have all failed.
func (t *queueTable) expireTickets(now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for record := range t.tickets {
		t.removeTickets(record, func(next *ticket) bool { return next.expiresAt <= now })
	}
}
