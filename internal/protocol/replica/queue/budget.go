package queue

const (
	// maxTicketCount bounds one record's queue, which each of its requests scans.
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
	for _, t := range q.tickets {
		if clientID != "" && t.clientID == clientID {
			clientTicketCount++
		}
	}
	return clientTicketCount < maxTicketCount-len(q.tickets) && q.budget.hasSpace(clientID, ticketOverheadBytes)
}
