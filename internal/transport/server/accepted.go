package server

import (
	"crypto/rand"
	"net"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/access"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/control"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/rpc"
	"pickett.example/maskstore/internal/transport/tlsconn"
	"pickett.example/maskstore/internal/transport/udp"
	"pickett.example/maskstore/internal/util/clock"
)

// maxUnsentReplyBytes is the queue size above which a Listener stops reading from a connection.
const maxUnsentReplyBytes = 256 << 10

// acceptedConnection implements sender.
type acceptedConnection struct {
	tlsconn.Conn
	listener *Listener
	number   uint32 // see call.clientNumber

	lastReadAt   atomic.Int64
	isInBatch    atomic.Bool // the reader will flush
	isUnflushed  atomic.Bool // listed in listener.unflushed
	hasLongQueue atomic.Bool // more than maxUnsentReplyBytes were unsent at some time since the last wait

	delivery deliveryProgress // guarded by replyBudget.evictionMutex

	// Owned by the reading goroutine.
	batchTime           time.Duration // when the current read returned
	requestCount        uint64        // in the current batch
	nextClockAt         time.Duration
	reportsIgnoredUntil time.Duration
	deadlineExtension   time.Duration // is added to the deadline of a request that is read before extendedUntil
	extendedUntil       time.Duration
}

func (a *acceptedConnection) Respond(reply *wire.Reply) {
	if payloadBytes := len(reply.Value) + len(reply.Table); payloadBytes > tlsconn.MaxUnchargedBytes {
		if a.reserveReply(payloadBytes, reply.ValueVersion) {
			defer a.listener.queuedReplyBytes.Add(-int64(payloadBytes)) // The queue has charged the frame by then.
		} else if file := a.listener.spoolReply(reply); file != nil {
			a.scheduleFlush(a.EnqueueSpooled(reply.ID, file))
			return
		} else {
			reply = &wire.Reply{Kind: reply.Kind, ID: reply.ID, Status: wire.StatusOverloaded}
		}
	}
	if reply.Status == wire.StatusOverloaded {
		a.listener.Counters.OverloadedCount.Add(1)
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

func (a *acceptedConnection) Identity() pki.Identity { return a.Session.Identity }

func (a *acceptedConnection) Close() { _ = a.Fail(rpc.ErrClosed) }

func (a *acceptedConnection) IsClosed() bool { return a.HasFailed() }

func (a *acceptedConnection) enqueue(id uint64, appendFrame func([]byte) []byte) {
	a.scheduleFlush(a.Enqueue(id, 0, appendFrame))
}

// scheduleFlush follows a frame that has taken the queue to unsentBytes.
func (a *acceptedConnection) scheduleFlush(unsentBytes int64) {
	if unsentBytes > maxUnsentReplyBytes {
		a.hasLongQueue.Store(true)
	}
	if !a.isInBatch.Load() && !a.isUnflushed.Swap(true) {
		a.listener.unflushed.add(a)
	}
}

func (a *acceptedConnection) BeginBatch() {
	a.isInBatch.Store(true)
	a.batchTime = clock.Now()
	a.lastReadAt.Store(int64(a.batchTime))
	a.measureInputAge()
}

func (a *acceptedConnection) PrefetchFrames(frames []byte, messages *tlsconn.Messages) {
	a.listener.prefetchRecords(wire.PeekRecords(messages.Records[:0], frames))
}

// WaitForShortQueue implements tlsconn.QueueWaiter.
func (a *acceptedConnection) WaitForShortQueue() {
	if a.hasLongQueue.Load() {
		a.hasLongQueue.Store(false)
		a.listener.finishBatch(&a.requestCount)
		a.WaitForQueue(maxUnsentReplyBytes)
		a.batchTime = clock.Now()
	}
}

func (a *acceptedConnection) HandleFrame(body []byte, messages *tlsconn.Messages) error {
	a.WaitForShortQueue()
	if len(body) == 1 && body[0] == control.KindGrant {
		return a.issueGrant()
	}
	if err := wire.DecodeRequest(body, &messages.Request); err != nil {
		return err
	}
	a.requestCount++
	a.submitRequest(&messages.Request, len(body))
	return nil
}

// issueGrant answers a client's grant frame. An empty answer says that the client has to use TLS.
func (a *acceptedConnection) issueGrant() error {
	datagrams, identity := a.listener.datagrams, a.Session.Identity
	if datagrams == nil || identity.Role != pki.RoleClient {
		a.WriteRaw(control.AppendFrame(nil, control.KindGrant, nil))
		return nil
	}
	var grant control.Grant
	rand.Read(grant.Context[:])
	keys, err := datagram.ExportKeys(a.Session.GetState(), grant.Context[:])
	if err != nil {
		return err
	}
	remote, _ := a.NetConn.RemoteAddr().(*net.TCPAddr)
	address := udp.NormalizeAddress(remote.AddrPort()).Addr()
	datagrams.FillGrant(&grant, datagram.Session{Keys: keys, Client: identity, Address: address})
	a.WriteRaw(control.AppendGrantFrame(nil, &grant))
	return nil
}

func (a *acceptedConnection) EndBatch(_, _ int) {
	if a.requestCount > 0 && a.batchTime >= a.nextClockAt { // The frame usually shares a packet with replies.
		a.nextClockAt = a.batchTime + clockInterval
		a.WriteRaw(control.AppendNumberFrame(nil, control.KindClock, uint64(clock.Now())))
	}
	a.isInBatch.Store(false)
	a.listener.finishBatch(&a.requestCount)
	a.Flush()
	a.listener.FlushReplies() // a request may have completed those of other connections
}

func (a *acceptedConnection) getIdleTime(now time.Duration) time.Duration {
	return now - time.Duration(a.lastReadAt.Load())
}

// clockInterval separates the clock frames of a connection on which no request expires.
const clockInterval = 10 * time.Second

// submitRequest passes a request whose frame has requestBytes to the pipeline.
func (a *acceptedConnection) submitRequest(request *wire.Request, requestBytes int) {
	now := a.batchTime
	if request.Deadline != 0 && now < a.extendedUntil {
		request.Deadline += a.deadlineExtension
	}
	if now < a.reportsIgnoredUntil {
		request.QueueingDelay = 0
	}
	result := a.listener.handleRequest(call{
		sender: a, principal: access.NewPrincipal(a.Session.Identity), clientNumber: a.number,
		receivedAt: now, requestBytes: requestBytes,
	}, request)
	switch {
	case result.hasExpired:
		// The clock frame corrects a wrong estimate, and shows the client that the connection works.
		a.nextClockAt = 0
	case result.delay > 0:
		// The client will take the delay for queueing, and its report would cause further delays.
		a.reportsIgnoredUntil = max(a.reportsIgnoredUntil, now+result.delay+2*rpc.MaxReportAge)
	}
}

// finishRequest lets the reply to request expire in the queue, and returns its size.
// It returns 0 if the last frame in the queue is not that reply.
func (a *acceptedConnection) finishRequest(request *wire.Request) (replyBytes int) {
	replyBytes = a.SetLastDeadline(request.ID, request.Deadline)
	if replyBytes > rpc.MaxSmallBytes {
		// The client's timeouts stand still while a large reply arrives, but the deadlines that it has sent do not.
		extension := rpc.GetTransferTime(int(a.GetUnsentBytes()))
		if until := a.batchTime + extension; until > a.extendedUntil {
			a.deadlineExtension, a.extendedUntil = extension, until
		}
	}
	return replyBytes
}
