package transport

import (
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/rpc"
)

// maxUnsentReplyBytes is the queue size above which a Listener stops reading from a connection.
const maxUnsentReplyBytes = 256 << 10

// Responder sends replies on one connection, or to one message of datagrams. Its methods are
// safe for concurrent use, never block, and do nothing once the connection is closed.
type Responder interface {
	// Respond queues reply without retaining it. It is written after the current read batch,
	// or else by the next Flush or Listener.FlushReplies.
	Respond(reply *wire.Reply)
	// WriteRaw queues bytes that need not be a frame.
	WriteRaw(data []byte)
	Flush()
	Identity() pki.Identity
	Close()
	IsClosed() bool
}

// Handler handles a request on the goroutine that reads its socket, or else on one of its own. It must not retain request.
type Handler func(client Responder, request *wire.Request)

// acceptedConnection implements Responder.
type acceptedConnection struct {
	connection
	listener *Listener
	number   uint32 // identifies the client for admission; workstations may share a certificate

	lastReadAt   atomic.Int64
	isInBatch    atomic.Bool // the reader will flush
	isUnflushed  atomic.Bool // listed in listener.unflushed
	hasLongQueue atomic.Bool // more than maxUnsentReplyBytes were unsent at some time since the last wait

	// Owned by the reading goroutine.
	batchTime           time.Duration // when the current read returned
	requestCount        uint64        // in the current batch
	nextClockAt         time.Duration
	reportsIgnoredUntil time.Duration
	deadlineExtension   time.Duration // is added to the deadline of a request that is read before extendedUntil
	extendedUntil       time.Duration
}

func (a *acceptedConnection) Respond(reply *wire.Reply) {
	if reply.Status == wire.StatusOverloaded {
		a.listener.counters.overloadedCount.Add(1)
	}
	a.enqueue(reply.ID, func(queue []byte) []byte {
		if extended := wire.AppendReply(queue, reply); len(extended)-len(queue) <= wire.MaxFrameBytes {
			return extended
		}
		// The client would count an oversized frame as evidence against this server.
		return wire.AppendReply(queue, &wire.Reply{Kind: reply.Kind, ID: reply.ID, Status: wire.StatusOverloaded})
	})
}

func (a *acceptedConnection) WriteRaw(data []byte) {
	a.enqueue(0, func(queue []byte) []byte { return append(queue, data...) })
}

func (a *acceptedConnection) Flush() { a.flush() }

func (a *acceptedConnection) Identity() pki.Identity { return a.session.identity }

func (a *acceptedConnection) Close() { _ = a.fail(rpc.ErrClosed) }

func (a *acceptedConnection) IsClosed() bool { return a.hasFailed.Load() }

func (a *acceptedConnection) enqueue(id uint64, appendFrame func([]byte) []byte) {
	a.mutex.Lock()
	if a.err == nil && a.closeWhenDrained == nil { // Nothing may follow an idle frame.
		a.enqueueLocked(id, 0, appendFrame)
		if a.getUnsentBytesLocked() > maxUnsentReplyBytes {
			a.hasLongQueue.Store(true)
		}
	}
	a.mutex.Unlock()
	if !a.isInBatch.Load() && !a.isUnflushed.Swap(true) {
		a.listener.addUnflushed(a)
	}
}

func (a *acceptedConnection) beginBatch() {
	a.isInBatch.Store(true)
	a.batchTime = clock.Now()
	a.lastReadAt.Store(int64(a.batchTime))
}

func (a *acceptedConnection) handleFrame(body []byte, buffers *readBuffers) error {
	if a.hasLongQueue.Load() {
		a.hasLongQueue.Store(false)
		a.listener.finishRequests(&a.requestCount)
		a.waitForQueue(maxUnsentReplyBytes)
		a.batchTime = clock.Now()
	}
	if len(body) == 1 && body[0] == grantKind {
		return a.issueGrant()
	}
	if err := wire.DecodeRequest(body, &buffers.request); err != nil {
		return err
	}
	a.requestCount++
	a.admitRequest(&buffers.request, len(body))
	return nil
}

func (a *acceptedConnection) endBatch(_, _ int) {
	if a.requestCount > 0 {
		a.enqueueClockIfDue()
	}
	a.isInBatch.Store(false)
	a.listener.finishRequests(&a.requestCount)
	a.flush()
	a.listener.FlushReplies() // a request may have completed those of other connections
}

func (a *acceptedConnection) getIdleTime(now time.Duration) time.Duration {
	return now - time.Duration(a.lastReadAt.Load())
}
