package wire

import "time"

// This file has the queue's requests under a map without ballots. No safety argument relies on a server's part in it.

// MaxReceiptBytes bounds one encrypted receipt.
const MaxReceiptBytes = 8 << 10

// IsQueueRequest reports whether k is Announce, Collect or Receipt.
func (k Kind) IsQueueRequest() bool { return k >= KindAnnounce && k <= KindReceipt }

// QueueRequest holds the arguments of a queue request, besides these fields of the Request:
//
//	Announce: Version orders the ticket, and Value, unless empty, replaces its patch
//	Collect:  Version is the lowest version whose receipt is returned
//	Receipt:  Value is the receipt of the proposed or decided Version
type QueueRequest struct {
	TicketID uint64        // Announce: it orders the tickets with equal versions
	Lease    time.Duration // Announce: how long the ticket stays; 0 removes it. Its resolution is a microsecond.
	// FinishedIDs, in a Receipt, are the tickets whose outcome it proves. It is empty unless Version is decided.
	FinishedIDs []uint64
}

// QueueReply holds the results of a queue request. The reply to an Announce also has the record's Committed version.
type QueueReply struct {
	// TurnCount, in the reply to an Announce, is how many conditional writes the earlier tickets need.
	TurnCount uint32
	HasPatch  bool     // Announce: the server holds the ticket's patch
	Receipts  [][]byte // Announce: the one that finished the ticket, if any. Collect: by ascending version.
	Patches   [][]byte // Collect: in the order of their tickets
}

// getQueueReplyLimit returns the most bytes of receipts and patches in the reply to a request of kind.
func getQueueReplyLimit(kind Kind) int {
	if kind == KindCollect {
		return MaxCollectBytes
	}
	return MaxReceiptBytes
}

func (c *codec) codeQueueRequest(r *Request) {
	queue := getControl(c, &r.Queue)
	c.codeVersion(&r.Version)
	switch r.Kind {
	case KindAnnounce:
		c.codeUint64(&queue.TicketID)
		c.codeMicroseconds(&queue.Lease)
		c.codeBytes(&r.Value, MaxAnnouncementBytes)
	case KindReceipt:
		codeLength(c, &queue.FinishedIDs, 8, MaxBatchCount)
		for index := range queue.FinishedIDs {
			c.codeUint64(&queue.FinishedIDs[index])
		}
		c.codeBytes(&r.Value, MaxReceiptBytes)
	}
}

func (c *codec) codeQueueReply(r *Reply) {
	queue := getControl(c, &r.Queue)
	switch r.Kind {
	case KindAnnounce:
		c.codeVersion(&r.Committed)
		c.codeUint32(&queue.TurnCount)
		c.codeBool(&queue.HasPatch)
		c.codeQueueItems(&queue.Receipts, 1)
	case KindCollect:
		c.codeQueueItems(&queue.Receipts, MaxBatchCount)
		c.codeQueueItems(&queue.Patches, MaxBatchCount)
	}
}
