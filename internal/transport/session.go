package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	// maxUnsentRequestBytes is the queue size at which Send refuses requests.
	maxUnsentRequestBytes = 40 << 20

	// A connection is closed if it has outstanding requests and completes no reply for
	// silenceTimeout, or if one request stays unanswered for requestTimeout. Both are extended
	// by the time that the largest frame in transit takes at minBytesPerSecond.
	silenceTimeout    = 5 * time.Second
	requestTimeout    = 30 * time.Second
	minBytesPerSecond = 64 << 10
)

var (
	errTooManyBytes    = fmt.Errorf("%w: %w: %d bytes are unsent", ErrNotSent, ErrQueueFull, maxUnsentRequestBytes)
	errNoRedialSlot    = fmt.Errorf("%w on the last attempt, and too many other servers are being redialed", ErrTimeout)
	errTooManyRequests = fmt.Errorf("%w: %w: %d requests are unanswered", ErrNotSent, ErrQueueFull, maxOutstandingCount)
)

// session is one connection of a Peer, from its dial to its failure. A reply can match only a call of the same session.
type session struct {
	connection
	peer       *Peer
	cancelDial context.CancelFunc
	done       chan struct{} // closed after the last ReplyHandler call

	// Owned by the reading goroutine.
	connectedAt time.Duration
	earlyBytes  int64         // of the queue, sent with an attempt to reattach
	token       token         // from the server's token frame
	batchTime   time.Duration // 0 until the batch has a reply

	// Guarded by peer.mutex.
	lastSendAt   time.Duration
	calls        callTable
	timeoutTimer *time.Timer // nil unless a check is scheduled
}

// connect continues the detached TLS session, if there is one and the server still has it, or else starts a new one.
func (s *session) connect(ctx context.Context, detached *detachedSession, dialDelay time.Duration) {
	if dialDelay > 0 {
		time.Sleep(dialDelay)
	}
	if detached == nil || s.reattach(ctx, detached) != nil {
		if err := s.handshake(ctx); err != nil {
			s.finish(err)
			return
		}
	}
	p := s.peer
	s.connectedAt = clock.Now()
	p.mutex.Lock()
	if p.session.Load() == s {
		p.isConnected.Store(true)
	}
	p.mutex.Unlock()
	s.start()
	p.goroutines.Go(func() { s.finish(s.read()) })
}

// dial uses control, which may be nil, unless the Peer has its own Dialer.
func (s *session) dial(ctx context.Context, control func(string, string, syscall.RawConn) error) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	dialer := s.peer.options.Dialer
	if dialer == nil {
		dialer = (&net.Dialer{KeepAlive: -1, Control: control}).DialContext
	}
	conn, err := dialer(ctx, "tcp", s.peer.options.Address)
	if err == nil {
		s.setConn(conn)
	}
	return err
}

// handshake dials and starts a TLS session. After an error, the connection has failed.
func (s *session) handshake(ctx context.Context) error {
	p, dialedAt := s.peer, clock.Now()
	if slots := p.options.RedialSlots; slots != nil && p.hasTimedOut.Load() {
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
		default:
			return s.fail(errNoRedialSlot)
		}
	}
	if err := s.dial(ctx, nil); err != nil {
		return s.fail(err)
	}
	dialDuration := clock.Now() - dialedAt
	defer s.startHandshakeTimer().Stop()
	s.socket = &socket{Conn: s.conn}
	if err := s.socket.handshake(s.conn, tls.Client, p.options.TLSConfig); err != nil {
		return fmt.Errorf("TLS handshake: %w", s.fail(err))
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.roundTrip.Load() == 0 {
		p.addRoundTripLocked(dialDuration)
	}
	return nil
}

func (s *session) abort(err error) {
	_ = s.fail(err)
	s.cancelDial()
}

func (s *session) sendLocked(now time.Duration, request *wire.Request, handler ReplyHandler, tag uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.getUnsentBytesLocked() >= maxUnsentRequestBytes {
		return errTooManyBytes
	}
	s.lastSendAt = now
	numbered := *request
	appendFrame := func(queue []byte) []byte { return wire.AppendRequest(queue, &numbered) }
	if handler == nil {
		s.enqueueLocked(appendFrame)
		return nil
	}
	switch s.calls.getCount() {
	case maxOutstandingCount:
		return errTooManyRequests
	case 0:
		s.peer.waitingSince.Store(int64(now))
		if s.timeoutTimer == nil {
			s.timeoutTimer = time.AfterFunc(silenceTimeout, s.checkTimeouts)
		}
	}
	slot := s.calls.allocate()
	numbered.ID = slot.id
	slot.handler, slot.tag, slot.kind, slot.queuedAt, slot.streamOffset = handler, tag, request.Kind, now, s.enqueuedBytes
	slot.frameBytes = int32(s.enqueueLocked(appendFrame))
	return nil
}

func (s *session) beginBatch() { s.batchTime = 0 }

func (s *session) endBatch() {
	if s.batchTime != 0 && s.peer.options.OnBatchEnd != nil {
		s.peer.options.OnBatchEnd()
	}
	if s.partialFrame != nil && !s.hasCalls() {
		// No timeout would ever release these bytes.
		s.abort(fmt.Errorf("%w: a frame began while no request was outstanding", wire.ErrMalformed))
	}
}

func (s *session) hasCalls() bool {
	s.peer.mutex.Lock()
	defer s.peer.mutex.Unlock()
	return s.calls.getCount() > 0
}

func (s *session) handleFrame(body []byte, buffers *readBuffers) error {
	if len(body) == tokenBodyBytes && body[0] == tokenKind {
		s.token = token(body[1:])
		return errDetached
	}
	reply := &buffers.reply
	if err := wire.DecodeReply(body, reply); err != nil {
		return err
	}
	answered, isFound := s.removeCall(reply)
	if !isFound {
		return fmt.Errorf("%w: no %v request with ID %d is outstanding", wire.ErrMalformed, reply.Kind, reply.ID)
	}
	answered.handler.HandleReply(answered.tag, reply)
	return nil
}

// removeCall removes the call that reply answers and updates the Peer's health.
func (s *session) removeCall(reply *wire.Reply) (call, bool) {
	p, isFirstInBatch := s.peer, s.batchTime == 0
	if isFirstInBatch {
		s.batchTime = clock.Now()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	answered, isFound := s.calls.remove(reply.ID, reply.Kind)
	if !isFound || p.session.Load() != s {
		return answered, isFound
	}
	if isFirstInBatch {
		p.lastReplyAt.Store(int64(s.batchTime))
		p.waitingSince.Store(int64(s.batchTime))
	}
	if s.calls.getCount() == 0 {
		p.waitingSince.Store(0)
	}
	// A call queued during this batch can match only if the server guessed its ID.
	if kind := reply.Kind; (kind == wire.KindRead || kind == wire.KindQuery || kind == wire.KindFetch) && answered.queuedAt < s.batchTime {
		p.addRoundTripLocked(s.batchTime - max(answered.queuedAt, s.connectedAt))
	}
	return answered, true
}

// checkTimeouts closes a stalled connection. Requests expire together with their connection,
// so that a late reply from a correct server is never taken for an unsolicited one.
func (s *session) checkTimeouts() {
	p, now := s.peer, clock.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.session.Load() != s {
		return
	}
	if s.calls.getCount() == 0 {
		s.calls.removeAll()
		s.timeoutTimer = nil
		return
	}
	oldestQueuedAt, largestFrameBytes := now, s.partialBytes.Load()
	for index := range s.calls.slots {
		if slot := &s.calls.slots[index]; slot.handler != nil {
			oldestQueuedAt, largestFrameBytes = min(oldestQueuedAt, slot.queuedAt), max(largestFrameBytes, slot.frameBytes)
		}
	}
	transferTime := time.Duration(largestFrameBytes) * time.Second / minBytesPerSecond
	silence, age := now-time.Duration(p.waitingSince.Load()), now-oldestQueuedAt
	switch {
	case silence >= silenceTimeout+transferTime:
		s.abort(fmt.Errorf("%w: no reply for %v", ErrTimeout, silence.Round(time.Second)))
	case age >= requestTimeout+transferTime:
		s.abort(fmt.Errorf("%w: a request is unanswered after %v", ErrTimeout, age.Round(time.Second)))
	default:
		s.timeoutTimer.Reset(max(silenceTimeout-silence, time.Second))
	}
}

// waitUntilDrained closes the session once its queue is written, and waits for that or for ctx.
func (s *session) waitUntilDrained(ctx context.Context) {
	s.mutex.Lock()
	isUnused := s.enqueuedBytes == 0
	s.mutex.Unlock()
	if isUnused {
		return
	}
	s.drainAndClose(ErrClosed)
	select {
	case <-s.done:
	case <-ctx.Done():
	}
}

// finish removes the failed session from its Peer and fails its calls.
func (s *session) finish(err error) {
	defer close(s.done)
	s.cancelDial()
	p := s.peer
	switch {
	case errors.Is(err, wire.ErrMalformed):
		err = fmt.Errorf("%w: %w", ErrMalformedReply, err)
		p.malformedCount.Add(1)
	case errors.Is(err, io.ErrUnexpectedEOF):
		err = fmt.Errorf("the server closed the connection: %w", err)
	}

	p.mutex.Lock()
	if p.session.Load() == s {
		p.clearSessionLocked()
		p.planReconnectLocked(s.connectedAt, err)
		if errors.Is(err, errDetached) {
			p.detached.Store(s.getDetachedSessionLocked())
		}
	}
	if s.timeoutTimer != nil {
		s.timeoutTimer.Stop()
	}
	calls := s.calls.removeAll()
	p.mutex.Unlock()

	// encryptedBytes no longer changes, because the connection has failed.
	notSentErr := fmt.Errorf("%w: %w", ErrNotSent, err)
	for _, failed := range calls {
		switch {
		case failed.handler == nil:
		case failed.streamOffset >= max(s.encryptedBytes, s.earlyBytes):
			failed.handler.HandleFailure(failed.tag, notSentErr)
		default:
			failed.handler.HandleFailure(failed.tag, err)
		}
	}
	if len(calls) > 0 && p.options.OnBatchEnd != nil {
		p.options.OnBatchEnd()
	}
}
