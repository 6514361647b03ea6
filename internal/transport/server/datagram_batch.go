package server

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/protocol/access"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/control"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/udp"
)

const (
	// expiryNoticeInterval keeps a server that resumes after a pause from answering its whole backlog.
	expiryNoticeInterval = time.Second
	// minReportedDelay is the delay by admission control above which a client would suspect a loss.
	minReportedDelay = 10 * time.Millisecond
)

type parsedRequest struct {
	wire.Request
	byteCount int
}

// datagramBatch is the state of one goroutine that takes datagrams from the socket to their replies.
// Several may share a server, and get any of a message's fragments.
type datagramBatch struct {
	server      *DatagramServer
	load        loadMeter
	socketDelay time.Duration // see BeginBatch

	refusedIDs [1 << 10]uint32 // see isRefusalQueued
	plaintext  [datagram.MaxBytes]byte
	requests   []parsedRequest // of the current message

	responders                  []*datagramResponder // whose replies EndBatch sends
	datagramCount, requestCount uint64
	output                      datagram.Output
}

// HandleDatagram authenticates data, and executes the message that it completes. It does not retain data.
func (b *datagramBatch) HandleDatagram(data []byte, path udp.Path) {
	s := b.server
	b.datagramCount++
	packet, isValid := datagram.ParsePacket(data)
	if !isValid || packet.Type != datagram.TypeRequest {
		s.Counters.InvalidCount.Add(1)
		return
	}
	if b.shedDatagram(&packet, path) {
		return
	}
	now := s.environment.GetWallTime()
	session := s.findSession(now, path.Remote, packet.Cookie)
	var fragment datagram.Fragment
	if isValid = session != nil; isValid {
		fragment, isValid = packet.Open(session.ciphers, &b.plaintext)
	}
	if !isValid {
		s.Counters.RejectedCount.Add(1)
		b.output.Add(datagram.NewRejection(packet.ID), path)
		return
	}
	r := &datagramResponder{
		server: s, session: session, path: path, id: packet.ID, transmission: fragment.Transmission, isListed: true,
		receivedAt: s.clock.Now(), replyLimit: min(cmp.Or(fragment.ReplyLimit, math.MaxInt), datagram.MaxPayloadBytes),
	}
	r.priority = packet.Priority
	b.responders = append(b.responders, r)
	b.load.addDatagram(r.receivedAt, session.number)
	b.handleFragment(r, fragment, s.options.Keyring.GetMessageTime(now, r.receivedAt)-fragment.Time)
}

// EndBatch sends the replies of the batch, and those of other requests that it has completed.
func (b *datagramBatch) EndBatch() {
	s := b.server
	s.Counters.ReceivedCount.Add(b.datagramCount)
	b.datagramCount = 0
	s.finishBatch(&b.requestCount)
	s.sendReplies(b.responders, &b.output)
	clear(b.responders)
	b.responders = b.responders[:0]
	s.flushReplies()
}

// GetPollInterval implements udp.PacedHandler.
func (b *datagramBatch) GetPollInterval() time.Duration {
	return b.load.getPollInterval(b.server.clock.Now())
}

func (b *datagramBatch) handleFragment(r *datagramResponder, fragment datagram.Fragment, age time.Duration) {
	s := b.server
	// Only the first fragment is answered, so an address that is not validated gets hardly more bytes than it has sent.
	requestRetry := func(counter *atomic.Uint64, cookie []byte) {
		counter.Add(1)
		if fragment.Index == 0 {
			r.WriteRaw(control.AppendFrame(nil, control.KindRetry, cookie))
		}
	}
	if moved := r.session.Session; moved.Address != r.path.Remote.Addr() {
		// Only a client that has the keys and receives packets at the new address can read this cookie.
		moved.Address = r.path.Remote.Addr()
		requestRetry(&s.Counters.WrongAddressCount, r.session.cookieKey.SealCookie(moved))
		return
	}
	if age > datagram.MaxMessageAge || age < -datagram.MaxMessageLead {
		requestRetry(&s.Counters.WrongTimeCount, nil)
		return
	}
	hash := xxh3.HashSeed(r.id[:], s.seed) ^ r.session.number
	slot := &s.executed[hash%uint64(len(s.executed))]
	executed := executedMessage(slot.Load())
	isRepeated := executed.hasFingerprint(hash)
	if isRepeated && executed.coversTransmission(fragment.Transmission) {
		s.Counters.ReplayedCount.Add(1)
		return
	}
	if isRepeated && age < 2*s.Shedder.GetLinkDelay() { // The first reply is probably still in the queue.
		s.Counters.ShedCount.Add(1)
		return
	}
	payload, isComplete := s.addFragment(r, fragment)
	if !isComplete {
		return
	}
	slot.Store(uint64(newExecutedMessage(hash, fragment.Transmission)))
	if isRepeated && r.priority != 0 {
		s.repeatedCount.Add(1)
	}
	if err := b.handleMessage(r, payload, age, isRepeated); err != nil {
		s.Counters.MalformedCount.Add(1)
		s.warn("dropped a malformed message", "client", r.session.Client.ID, "error", err)
	}
}

// parseFrame adds a request to b.requests, and reuses the memory of an earlier message.
func (b *datagramBatch) parseFrame(body []byte) error {
	index := len(b.requests)
	if index == datagram.MaxRequestCount {
		return fmt.Errorf("%w: the message has over %d requests", wire.ErrMalformed, datagram.MaxRequestCount)
	}
	b.requests = slices.Grow(b.requests, 1)[:index+1]
	b.requests[index].byteCount = len(body)
	return wire.DecodeRequest(body, &b.requests[index].Request)
}

// handleMessage executes no request of a message that has a malformed frame.
func (b *datagramBatch) handleMessage(r *datagramResponder, payload []byte, age time.Duration, isRepeated bool) error {
	if len(payload) > wire.HeaderBytes && payload[wire.HeaderBytes] == control.KindProbe {
		if r.priority != 0 && b.server.Shedder.GetLinkDelay() > 0 { // The answers would keep the link's queue full.
			r.WriteRaw(control.AppendBusyFrame(nil, 0, b.server.Shedder.GetCutoff()))
			return nil
		}
		r.WriteRaw(control.NewProbeFrame(len(payload) + len(r.session.cookie))) // as large as the request
		return nil
	}
	b.requests = b.requests[:0]
	if err := control.VisitFrames(payload, b.parseFrame); err != nil {
		return err
	}
	b.requestCount += uint64(len(b.requests))
	c := call{
		sender: r, principal: access.NewPrincipal(r.session.Client), clientNumber: uint32(r.session.number),
		receivedAt: r.receivedAt,
	}
	c.principal.UsesDatagrams = true
	hasExpired := false
	for index := range b.requests {
		request := &b.requests[index].Request
		// In a datagram, the deadline counts from the message's time.
		request.Deadline = cmp.Or(r.receivedAt+min(request.Deadline, datagram.MaxMessageAge)-age, -1) // 0 would mean none.
		if isRepeated {                                                                               // The first execution has subscribed to the follow-ups, and counted the accusations.
			if request.Kind != wire.KindTicket { // A ticket has one subscription, which the repetition replaces.
				request.Window = 0
			}
			if request.Control != nil {
				request.Control.Accusations = nil
			}
		}
		request.Priority = min(r.priority, wire.MaxCallPriority)
		c.requestBytes = b.requests[index].byteCount
		result := b.server.handleRequest(c, request)
		hasExpired = hasExpired || result.hasExpired
		if result.delay > minReportedDelay {
			r.WriteRaw(control.AppendNumberFrame(nil, control.KindDelay, uint64(result.delay)))
		}
	}
	if hasExpired && int64(r.receivedAt) >= r.session.nextExpiryNoticeAt.Load() {
		r.session.nextExpiryNoticeAt.Store(int64(r.receivedAt + expiryNoticeInterval))
		// The reply's header corrects the client's estimate of the clock, if that was the cause.
		r.WriteRaw(control.AppendFrame(nil, control.KindRetry, nil))
	}
	return nil
}
