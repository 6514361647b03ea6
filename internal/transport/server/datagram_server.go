package server

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/clock"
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

	serverSocketBufferBytes = 4 << 20
	// The server holds at most two generations of partial messages.
	reassemblyGenerationBytes = 8 << 20
	reassemblyGenerationTime  = 2 * time.Second
	sessionCacheSize          = 1 << 10
	replayCacheSize           = 1 << 15

	// While reading a value takes over slowReadTime on average, up to maxConcurrentReadCount
	// reads get their own goroutines, so that a disk does not delay the socket's other requests.
	slowReadTime           = 200 * time.Microsecond
	maxConcurrentReadCount = 64
)

// DatagramStats holds a Listener's totals for datagrams.
type DatagramStats struct {
	ReceivedCount, SentCount uint64
	// These count the received datagrams that were not executed.
	InvalidCount      uint64 // not a request
	RejectedCount     uint64 // the cookie, the ciphertext or the certificate was not valid
	WrongAddressCount uint64
	WrongTimeCount    uint64
	ReplayedCount     uint64
}

// cachedSession is an opened cookie.
type cachedSession struct {
	datagram.Session
	cookie             []byte
	cookieKey          *datagram.CookieKey
	ciphers            datagram.Ciphers
	number             uint64        // a hash of the keys, which identifies the client
	nextExpiryNoticeAt time.Duration // owned by the receiving goroutine; the other fields are immutable
}

// executedMessage is an entry of the replay cache. Executing a message again is safe,
// so the cache only saves work and bandwidth, and may forget an entry at any time.
type executedMessage struct {
	fingerprint       uint32
	transmissionCount uint16
}

// datagramServer is the part of a Listener that serves datagrams. Its memory does not depend on the number of clients.
type datagramServer struct {
	listener *Listener
	socket   *udp.Socket

	// Owned by the receiving goroutine.
	seed         maphash.Seed
	sessions     [sessionCacheSize]*cachedSession
	executed     [replayCacheSize]executedMessage
	reassembler  datagram.Reassembler
	rotateAt     time.Duration
	plaintext    [datagram.MaxBytes]byte
	request      wire.Request
	requestCount uint64 // in the current batch

	storeTime, readTime atomic.Int64 // see recordStoreTime and slowReadTime
	concurrentReadCount atomic.Int32

	receivedCount, sentCount, invalidCount, rejectedCount atomic.Uint64
	wrongAddressCount, wrongTimeCount, replayedCount      atomic.Uint64

	hasUnflushed atomic.Bool
	mutex        sync.Mutex // guards unflushed and the replies of every datagramResponder
	unflushed    []*datagramResponder
}

func newDatagramServer(listener *Listener) *datagramServer {
	return &datagramServer{
		listener: listener, socket: udp.NewSocket(listener.options.PacketConn, serverSocketBufferBytes),
		seed: maphash.MakeSeed(), reassembler: datagram.Reassembler{GenerationBytes: reassemblyGenerationBytes},
	}
}

func (s *datagramServer) getStats() DatagramStats {
	if s == nil {
		return DatagramStats{}
	}
	return DatagramStats{
		s.receivedCount.Load(), s.sentCount.Load(), s.invalidCount.Load(), s.rejectedCount.Load(),
		s.wrongAddressCount.Load(), s.wrongTimeCount.Load(), s.replayedCount.Load(),
	}
}

func (s *datagramServer) serve() {
	s.socket.Receive(s.handleDatagram, func() {
		s.listener.finishRequests(&s.requestCount)
		s.listener.FlushReplies()
	})
}

// findSession returns nil unless cookie is valid now, and its certificate too.
func (s *datagramServer) findSession(now time.Time, cookie []byte) *cachedSession {
	options, slot := &s.listener.options, &s.sessions[maphash.Bytes(s.seed, cookie)%sessionCacheSize]
	if *slot == nil || !bytes.Equal((*slot).cookie, cookie) {
		session, key := options.Keyring.OpenCookie(now, cookie)
		if key == nil {
			return nil
		}
		*slot = &cachedSession{session, bytes.Clone(cookie), key, datagram.NewCiphers(session.Keys), maphash.Comparable(s.seed, session.Keys), 0}
	}
	if !options.Keyring.IsAccepted(now, (*slot).cookieKey) || options.IsRejected((*slot).Client) {
		return nil
	}
	return *slot
}

func (s *datagramServer) handleDatagram(data []byte, path udp.Path) {
	s.receivedCount.Add(1)
	packet, isValid := datagram.ParsePacket(data)
	if !isValid || packet.Type != datagram.TypeRequest {
		s.invalidCount.Add(1)
		return
	}
	now := time.Now()
	if session := s.findSession(now, packet.Cookie); session != nil {
		if fragment, isValid := packet.Open(session.ciphers, &s.plaintext); isValid {
			responder := &datagramResponder{server: s, session: session, path: path, id: packet.ID, transmission: fragment.Transmission, receivedAt: clock.Now()}
			s.handleFragment(responder, fragment, time.Duration(now.UnixNano())-fragment.Time)
			return
		}
	}
	s.rejectedCount.Add(1)
	output := datagram.GetOutput()
	output.Add(datagram.NewRejection(packet.ID), path)
	s.send(output)
}

func (s *datagramServer) handleFragment(r *datagramResponder, fragment datagram.Fragment, age time.Duration) {
	// Only the first fragment is answered, so an address that is not validated gets hardly more bytes than it has sent.
	requestRetry := func(counter *atomic.Uint64, cookie []byte) {
		if counter.Add(1); fragment.Index == 0 {
			r.WriteRaw(control.AppendFrame(nil, control.KindRetry, cookie))
		}
	}
	if moved := r.session.Session; moved.Address != r.path.Remote.Addr() {
		// Only a client that has the keys and receives packets at the new address can read this cookie.
		moved.Address = r.path.Remote.Addr()
		requestRetry(&s.wrongAddressCount, r.session.cookieKey.SealCookie(moved))
		return
	}
	if age > datagram.MaxMessageAge || age < -datagram.MaxMessageLead {
		requestRetry(&s.wrongTimeCount, nil)
		return
	}
	hash := maphash.Comparable(s.seed, r.id) ^ r.session.number
	executed, fingerprint := &s.executed[hash%replayCacheSize], uint32(hash>>32)
	isRepeated := executed.fingerprint == fingerprint
	if isRepeated && uint16(fragment.Transmission) < executed.transmissionCount {
		s.replayedCount.Add(1)
		return
	}
	if r.receivedAt >= s.rotateAt {
		s.rotateAt = r.receivedAt + reassemblyGenerationTime
		s.reassembler.Rotate()
	}
	payload, isComplete := s.reassembler.AddFragment(r.session.Keys, r.id, fragment)
	if !isComplete {
		return
	}
	*executed = executedMessage{fingerprint, uint16(fragment.Transmission) + 1}
	if err := s.handleMessage(r, payload, age, isRepeated); err != nil {
		s.listener.counters.malformedCount.Add(1)
		s.listener.warn("dropped a malformed message", "client", r.session.Client.ID, "error", err)
	}
}

func (s *datagramServer) handleMessage(r *datagramResponder, payload []byte, age time.Duration, isRepeated bool) error {
	if len(payload) > wire.HeaderBytes && payload[wire.HeaderBytes] == control.KindProbe {
		r.WriteRaw(control.NewProbeFrame(len(payload) + len(r.session.cookie))) // as large as the request
		return nil
	}
	request, requestCount, hasExpired := &s.request, 0, false
	err := control.VisitFrames(payload, func(body []byte) error {
		if requestCount++; requestCount > datagram.MaxRequestCount {
			return fmt.Errorf("%w: the message has over %d requests", wire.ErrMalformed, datagram.MaxRequestCount)
		}
		if err := wire.DecodeRequest(body, request); err != nil {
			return err
		}
		s.requestCount++
		// In a datagram, the deadline counts from the message's time.
		request.Deadline = r.receivedAt + min(request.Deadline, datagram.MaxMessageAge) - age
		if isRepeated {
			request.Window = 0 // The first execution has subscribed to the follow-ups.
		}
		switch {
		case !request.Kind.IsRecordRequest():
			r.Respond(&wire.Reply{Kind: request.Kind, ID: request.ID, Status: wire.StatusForbidden})
		case request.Deadline < r.receivedAt:
			s.listener.counters.expiredRequestCount.Add(1)
			hasExpired = true
		default:
			s.admitRequest(r, request, len(body))
		}
		return nil
	})
	if hasExpired && r.receivedAt >= r.session.nextExpiryNoticeAt {
		r.session.nextExpiryNoticeAt = r.receivedAt + expiryNoticeInterval
		// The reply's header corrects the client's estimate of the clock, if that was the cause.
		r.WriteRaw(control.AppendFrame(nil, control.KindRetry, nil))
	}
	return err
}

func (s *datagramServer) admitRequest(r *datagramResponder, request *wire.Request, requestBytes int) {
	l := s.listener
	switch delay, isAdmitted := l.admitRequest(r.receivedAt, r, uint32(r.session.number), request); {
	case !isAdmitted:
	case delay > 0:
		l.admission.RecordUsage(r.receivedAt, uint32(r.session.number), request, requestBytes)
		if delay > minReportedDelay {
			r.WriteRaw(control.AppendNumberFrame(nil, control.KindDelay, uint64(delay)))
		}
	case request.ValueChoice != wire.ValueNone && s.readTime.Load() > int64(slowReadTime) && s.concurrentReadCount.Load() < maxConcurrentReadCount:
		s.concurrentReadCount.Add(1)
		clone := request.Clone()
		l.goroutines.Go(func() {
			s.executeRequest(r, clone, requestBytes)
			s.concurrentReadCount.Add(-1)
			l.FlushReplies()
		})
	default:
		s.executeRequest(r, request, requestBytes)
	}
}

func (s *datagramServer) executeRequest(r *datagramResponder, request *wire.Request, requestBytes int) {
	previousBytes, startedAt := r.replyBytes.Load(), clock.GetUptime()
	s.listener.options.Handler(r, request)
	if request.ValueChoice != wire.ValueNone {
		average := s.readTime.Load()
		s.readTime.Store(average + (int64(clock.GetUptime()-startedAt)-average)/8)
	}
	s.listener.admission.RecordUsage(r.receivedAt, uint32(r.session.number), request, requestBytes+int(r.replyBytes.Load()-previousBytes))
}
