package server

import (
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/clock"
)

const (
	// The queued replies of all connections may reach maxQueuedReplyBytes. Values above wire.MaxSmallValueBytes
	// may take them only to maxQueuedLargeReplyBytes, so that slow readers of those leave room for the others.
	maxQueuedReplyBytes      = 48 << 20
	maxQueuedLargeReplyBytes = 32 << 20
	// A large value of which no copy is queued may use firstCopyBytes more, so that the readers of a few records cannot take all.
	firstCopyBytes = 8 << 20
	// While the budget refuses replies, a connection that holds a part of it must accept minDeliveredBytes in each
	// deliveryCheckInterval. The count may lag by a write of 128 KiB, so half of the slowest supported link suffices.
	deliveryCheckInterval = 5 * time.Second
	minDeliveredBytes     = 32 << 10
)

// replyBudget bounds the memory of the values and tables that wait for slow readers.
type replyBudget struct {
	queuedReplyBytes atomic.Int64 // see tlsconn.Conn.TotalQueuedBytes
	spoolingCount    atomic.Int32 // see maxSpoolingCount
	evictionMutex    sync.Mutex
	nextEvictionAt   time.Duration

	copiesMutex sync.Mutex
	largeValues map[*acceptedConnection]wire.Version // each connection's last one, which may have left its queue
}

// deliveryProgress is the state of a connection at the previous check.
type deliveryProgress struct {
	hadBacklog     bool
	deliveredBytes int64
}

// reserveReply adds payloadBytes to the budget, unless it returns false. It admits every reply to a repair agent
// or an administrator, which are few, and whose work must go on while clients overload the server.
func (a *acceptedConnection) reserveReply(payloadBytes int, version wire.Version) bool {
	l := a.listener
	totalBytes := l.queuedReplyBytes.Add(int64(payloadBytes))
	isAdmitted := totalBytes <= maxQueuedReplyBytes
	if payloadBytes > wire.MaxSmallValueBytes {
		isAdmitted = l.admitLargeValue(a, version, totalBytes)
	}
	if isAdmitted || a.Session.Identity.Role != pki.RoleClient {
		return true
	}
	l.queuedReplyBytes.Add(-int64(payloadBytes))
	l.evictStalledReaders(clock.Now())
	return false
}

// admitLargeValue takes the budget's totalBytes with the value of version.
func (b *replyBudget) admitLargeValue(a *acceptedConnection, version wire.Version, totalBytes int64) bool {
	b.copiesMutex.Lock()
	defer b.copiesMutex.Unlock()
	maxBytes := int64(maxQueuedLargeReplyBytes + firstCopyBytes)
	for other, queued := range b.largeValues {
		if other.GetChargedBytes() == 0 {
			delete(b.largeValues, other)
		} else if queued == version {
			maxBytes = maxQueuedLargeReplyBytes
		}
	}
	if totalBytes > maxBytes {
		return false
	}
	if b.largeValues == nil {
		b.largeValues = map[*acceptedConnection]wire.Version{}
	}
	b.largeValues[a] = version
	return true
}

// evictStalledReaders keeps clients that have stopped reading from holding the budget until their writes time out.
func (l *Listener) evictStalledReaders(now time.Duration) {
	l.evictionMutex.Lock()
	defer l.evictionMutex.Unlock()
	if now < l.nextEvictionAt {
		return
	}
	l.nextEvictionAt = now + deliveryCheckInterval
	for _, a := range l.listConnections() {
		if a.GetChargedBytes() == 0 || a.Session.Identity.Role != pki.RoleClient {
			a.delivery = deliveryProgress{}
			continue
		}
		deliveredBytes, _ := a.GetUploadState()
		if a.delivery.hadBacklog && deliveredBytes-a.delivery.deliveredBytes < minDeliveredBytes {
			a.Close()
		}
		a.delivery = deliveryProgress{hadBacklog: true, deliveredBytes: deliveredBytes}
	}
}
