package queue

import (
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// A queue is full once it has about a second of work. Waiting longer would raise no caller's throughput.
const (
	// A queue of fewer than minAdmittedCount writers is never full, because its turns may take seconds each.
	minAdmittedCount = 32
	// maxAdmittedCount and maxAdmittedBytes are what the batches of one second decide at a round trip of 30 ms.
	maxAdmittedCount = 2048
	maxAdmittedBytes = 24 * wire.MaxCollectBytes
	// Above the burstCount writers that a record must serve, a queue is also full if its first ticket has waited for
	// maxAdmittedWait, or for a late call. After a stall, CPU time is short, and such calls are near their deadlines.
	burstCount      = 200
	maxAdmittedWait = 2 * time.Second
	// maxBurstWait replaces maxAdmittedWait in a shorter queue. It is half of the default timeout.
	maxBurstWait = 5 * time.Second
)

const (
	// maxTicketCount bounds one record's queue, with the finished tickets and those that were not asked to join.
	maxTicketCount = 4096
	// maxTotalBytes bounds the memory of all queues.
	maxTotalBytes = 32 << 20
	// ticketOverheadBytes covers a ticket's subscription and held Prepare, and a queue that has only this ticket.
	ticketOverheadBytes = 1024
)

// budget accounts for the memory of all tickets.
type budget struct {
	totalBytes  int
	clientBytes map[string]int
}

// hasSpace reports whether clientID may use byteCount more. One client takes at most as much as is still free.
func (b *budget) hasSpace(clientID string, byteCount int) bool {
	freeBytes := maxTotalBytes - b.totalBytes
	return byteCount <= freeBytes && (clientID == "" || b.clientBytes[clientID] < freeBytes)
}

func (b *budget) addBytes(clientID string, byteCount int) {
	if b.clientBytes == nil {
		b.clientBytes = map[string]int{}
	}
	b.totalBytes += byteCount
	b.clientBytes[clientID] += byteCount
	if b.clientBytes[clientID] == 0 {
		delete(b.clientBytes, clientID)
	}
}

// hasSpaceForTicket applies the rule of hasSpace to the tickets of q as well.
func (q *queue) hasSpaceForTicket(clientID string) bool {
	clientTicketCount := 0
	if clientID != "" {
		clientTicketCount = q.clientTicketCounts[clientID]
	}
	return clientTicketCount < maxTicketCount-len(q.tickets) && q.budget.hasSpace(clientID, ticketOverheadBytes)
}

// refusesAction reports whether q is too long for a new ticket.
func (q *queue) refusesAction(action wire.TicketAction) bool {
	if len(q.ready) < minAdmittedCount || !action.MayBeRefused() {
		return false
	}
	wait := q.now - q.ready[0].addedAt
	if len(q.ready) >= burstCount && (action == wire.TicketJoinLate || wait >= maxAdmittedWait) {
		return true
	}
	return wait >= maxBurstWait || len(q.ready) >= maxAdmittedCount || q.offers.totalBytes >= maxAdmittedBytes
}
