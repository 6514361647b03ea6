package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/rpc"
	"pickett.example/maskstore/internal/transport/control"
	"pickett.example/maskstore/internal/transport/tlsconn"
)

// maxUnsentRequestBytes is the queue size at which Send refuses requests.
const maxUnsentRequestBytes = 40 << 20

var (
	errTooManyBytes = fmt.Errorf("%w: %w: %d bytes are unsent", rpc.ErrNotSent, rpc.ErrQueueFull, maxUnsentRequestBytes)
	errNoRedialSlot = fmt.Errorf("%w on the last attempt, and too many other servers are being redialed", rpc.ErrTimeout)
)

// dialedConnection is the client end of one connection, from its dial to its failure.
type dialedConnection struct {
	tlsconn.Conn
	link       *Link
	cancelDial context.CancelFunc
	done       chan struct{} // closed after the last call of the receiver

	// Owned by the reading goroutine.
	connectedAt time.Duration
	batchTime   time.Duration // when the current read returned
	hasReplies  bool          // in the current batch
	input       inputBudget

	awaitsGrant     atomic.Bool
	requestCount    atomic.Uint64
	replyLimit      atomic.Int32    // the highest of the requests since all were last answered
	unansweredCount atomic.Int64    // includes requests that expired, so it may stay above 0
	serverClock     rpc.ServerClock // guarded by link.mutex

	// Guarded by link.mutex.
	lastSendAt      time.Duration
	firstID, lastID uint64 // of the requests that were queued; 0 if there were none
}

func (d *dialedConnection) connect(ctx context.Context, dialDelay time.Duration) {
	if dialDelay > 0 {
		time.Sleep(dialDelay)
	}
	dialDuration, err := d.handshake(ctx)
	if err != nil {
		d.finish(err)
		return
	}
	l := d.link
	d.connectedAt = clock.Now()
	l.receiver.HandleConnect(d.connectedAt, dialDuration)
	l.mutex.Lock()
	if l.current.Load() == d {
		l.setStateLocked(rpc.LinkConnected, d)
	}
	l.mutex.Unlock()
	d.Start()
	l.goroutines.Go(func() { d.finish(d.ReadFrames()) })
}

func (d *dialedConnection) dial(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, tlsconn.HandshakeTimeout)
	defer cancel()
	dialer := d.link.options.Dialer
	if dialer == nil {
		dialer = (&net.Dialer{KeepAlive: -1}).DialContext
	}
	conn, err := dialer(ctx, "tcp", d.link.options.Address)
	if err == nil {
		d.SetConn(conn)
	}
	return err
}

// handshake dials and starts a TLS session. After an error, the connection has failed.
func (d *dialedConnection) handshake(ctx context.Context) (dialDuration time.Duration, err error) {
	l, dialedAt := d.link, clock.Now()
	l.mutex.Lock()
	hasTimedOut := l.hasTimedOut
	l.mutex.Unlock()
	if slots := l.options.RedialSlots; slots != nil && hasTimedOut {
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
		default:
			return 0, d.Fail(errNoRedialSlot)
		}
	}
	if err := d.dial(ctx); err != nil {
		return 0, d.Fail(err)
	}
	dialDuration = clock.Now() - dialedAt
	defer d.StartHandshakeTimer().Stop()
	if err := d.Handshake(d.NetConn, tls.Client, l.options.TLSConfig); err != nil {
		return 0, fmt.Errorf("TLS handshake: %w", d.Fail(err))
	}
	return dialDuration, nil
}

func (d *dialedConnection) abort(err error) {
	_ = d.Fail(err)
	d.cancelDial()
}

// sendLocked requires link.mutex.
func (d *dialedConnection) sendLocked(request *wire.Request, attempt rpc.Attempt) error {
	if d.GetUnsentBytes() >= maxUnsentRequestBytes {
		return errTooManyBytes
	}
	d.lastSendAt, d.firstID, d.lastID = attempt.QueuedAt, min(cmp.Or(d.firstID, attempt.ID), attempt.ID), max(d.lastID, attempt.ID)
	numbered := *request
	numbered.ID, numbered.QueueingDelay = attempt.ID, attempt.QueueingDelay
	numbered.Deadline = d.serverClock.ConvertDeadline(attempt.Deadline)
	if d.link.State() != rpc.LinkConnected {
		attempt.Deadline = 0
	}
	if request.Kind != wire.KindCommit {
		if limit := int32(request.GetReplyLimit()); d.unansweredCount.Add(1) == 1 || limit > d.replyLimit.Load() {
			d.replyLimit.Store(limit)
		}
	}
	d.requestCount.Add(1)
	d.Enqueue(attempt.ID, attempt.Deadline, func(queue []byte) []byte { return wire.AppendRequest(queue, &numbered) })
	return nil
}

func (d *dialedConnection) BeginBatch() { d.batchTime, d.hasReplies = clock.Now(), false }

func (d *dialedConnection) EndBatch(ciphertextBytes, recordCount int) {
	if d.input.addInput(ciphertextBytes, recordCount); d.input.settleBatch(len(d.GetPartialFrame())) {
		d.abort(errFlooded)
	}
	if d.hasReplies {
		d.link.receiver.HandleBatchEnd()
	}
	if _, frameBytes, _ := wire.SplitFrame(d.GetPartialFrame()); frameBytes > rpc.MaxSmallBytes {
		// The header suffices to refuse a frame, before its megabytes delay the other servers' replies.
		if limit := int(d.replyLimit.Load()); frameBytes > limit {
			d.abort(fmt.Errorf("%w: frame has %d bytes, expected at most %d", wire.ErrMalformed, frameBytes, limit))
		}
		d.link.receiver.HandleProgress(d.batchTime, len(d.GetPartialFrame()))
	}
}

func (d *dialedConnection) HandleFrame(body []byte, messages *tlsconn.Messages) error {
	if len(body) == 1 && body[0] == control.KindIdle {
		return tlsconn.ErrIdle
	}
	if body[0] == control.KindGrant && d.awaitsGrant.Swap(false) {
		return d.handleGrantFrame(body[1:])
	}
	if serverTime, isMatch := control.ParseNumberFrame(body, control.KindClock); isMatch {
		d.handleClockFrame(time.Duration(serverTime), len(body))
		return nil
	}
	if err := wire.DecodeReply(body, &messages.Reply); err != nil {
		return err
	}
	d.hasReplies = true
	isFollowUp := messages.Reply.Kind == wire.KindFollowUp
	if !isFollowUp {
		d.unansweredCount.Add(-1)
	}
	isExpected := d.link.receiver.HandleReply(d.batchTime, &messages.Reply)
	d.input.addFrame(len(body), isExpected, isFollowUp, d.requestCount.Load())
	return nil
}

func (d *dialedConnection) handleClockFrame(serverTime time.Duration, bodyBytes int) {
	d.link.mutex.Lock()
	d.serverClock.AddTimestamp(d.batchTime, serverTime)
	d.link.mutex.Unlock()
	d.input.addFrame(bodyBytes, false, false, d.requestCount.Load())
	d.link.receiver.HandleProgress(d.batchTime, 0)
}

// waitUntilDrained closes the connection once its queue is written, and waits for that or for ctx.
func (d *dialedConnection) waitUntilDrained(ctx context.Context) {
	d.link.mutex.Lock()
	isUnused := d.lastID == 0
	d.link.mutex.Unlock()
	if isUnused {
		return
	}
	d.DrainAndClose(rpc.ErrClosed, nil)
	select {
	case <-d.done:
	case <-ctx.Done():
	}
}

// finish removes the failed connection from its Link and fails its requests.
func (d *dialedConnection) finish(err error) {
	defer close(d.done)
	d.cancelDial()
	l := d.link
	switch {
	case errors.Is(err, wire.ErrMalformed):
		err = fmt.Errorf("%w: %w", rpc.ErrMalformedReply, err)
	case errors.Is(err, io.ErrUnexpectedEOF):
		err = fmt.Errorf("the server closed the connection: %w", err)
	}

	l.mutex.Lock()
	if l.current.Load() == d {
		l.planReconnectLocked(d.connectedAt, err)
		l.setStateLocked(rpc.LinkDisconnected, nil)
	}
	firstID, lastID := d.firstID, d.lastID
	l.mutex.Unlock()

	hasSent, maxSentID := d.GetProgress()
	if !hasSent && d.connectedAt == 0 {
		err = fmt.Errorf("%w: %w", rpc.ErrNotSent, err)
	} else if maxSentID < lastID {
		// This is deferred so that the requests fail in the order of their IDs.
		defer l.receiver.HandleFailure(max(firstID, maxSentID+1), lastID, fmt.Errorf("%w: %w", rpc.ErrNotSent, err))
		lastID = maxSentID
	}
	l.receiver.HandleFailure(firstID, lastID, err)
}
