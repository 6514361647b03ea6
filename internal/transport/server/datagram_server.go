package server

import (
	"bytes"
	"cmp"
	"math"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/transport/control"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/udp"
)

const (
	// The server holds at most two generations of partial messages.
	reassemblyGenerationBytes = 8 << 20
	reassemblyGenerationTime  = 2 * time.Second
)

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

// Environment holds what a DatagramServer takes from its machine, or from a simulator.
type Environment struct {
	GetWallTime func() time.Time
	Random      func() uint64
	Sender      udp.Sender
	// StartGoroutine runs a request that may wait for the disk.
	StartGoroutine func(func())
	// The cache sizes count entries, and must be positive.
	SessionCacheSize, ReplayCacheSize int
}

// DatagramServer serves the requests in datagrams. Its memory does not depend on the number of clients.
// Calls of HandleDatagram and EndBatch must not overlap. The other methods are safe for concurrent use.
type DatagramServer struct {
	*pipeline
	environment Environment

	// Owned by the receiving goroutine.
	seed         uint64
	sessions     []*cachedSession
	executed     []executedMessage
	reassembler  datagram.Reassembler
	rotateAt     time.Duration
	plaintext    [datagram.MaxBytes]byte
	requests     []parsedRequest // of the current message
	requestCount uint64          // in the current batch

	storeTime atomic.Int64 // see recordStoreTime

	hasUnflushed atomic.Bool
	mutex        sync.Mutex // guards unflushed and the replies of every datagramResponder
	unflushed    []*datagramResponder
}

// NewDatagramServer returns a server without a socket or a goroutine. options needs only Handler and Keyring.
func NewDatagramServer(options ListenerOptions, clock clock.Clock, environment Environment) *DatagramServer {
	s := newDatagramServer(newPipeline(options, clock, environment.Random), environment)
	s.flushReplies = s.FlushReplies
	s.startGoroutine = environment.StartGoroutine
	return s
}

func newDatagramServer(p *pipeline, environment Environment) *DatagramServer {
	return &DatagramServer{
		pipeline: p, environment: environment, seed: environment.Random(),
		sessions:    make([]*cachedSession, environment.SessionCacheSize),
		executed:    make([]executedMessage, environment.ReplayCacheSize),
		reassembler: datagram.Reassembler{GenerationBytes: reassemblyGenerationBytes},
	}
}

// FillGrant sets the times of grant, and a cookie that holds session.
func (s *DatagramServer) FillGrant(grant *control.Grant, session datagram.Session) {
	if s.options.OnGrant != nil {
		s.options.OnGrant()
	}
	now, key := s.environment.GetWallTime(), s.options.Keyring.GetCurrentKey()
	grant.ServerTime, grant.Lifetime = s.options.Keyring.GetMessageTime(now, s.clock.Now()), key.GetExpiry().Sub(now)
	grant.Cookie = key.SealCookie(session)
}

// EndBatch follows the HandleDatagram calls of one read, and sends their replies.
func (s *DatagramServer) EndBatch() {
	s.finishBatch(&s.requestCount)
	s.flushReplies()
}

// findSession returns nil unless cookie is valid now, and its certificate too.
// The cache is indexed by the sender, because the random nonce of a cookie would make a simulation irreproducible.
func (s *DatagramServer) findSession(now time.Time, sender netip.AddrPort, cookie []byte) *cachedSession {
	address := sender.Addr().As16()
	slot := &s.sessions[xxh3.HashSeed(address[:], s.seed+uint64(sender.Port()))%uint64(len(s.sessions))]
	if *slot == nil || !bytes.Equal((*slot).cookie, cookie) {
		session, key := s.options.Keyring.OpenCookie(now, cookie)
		if key == nil {
			return nil
		}
		number := xxh3.HashSeed(session.Keys[:], s.seed)
		*slot = &cachedSession{session, bytes.Clone(cookie), key, datagram.NewCiphers(session.Keys), number, 0}
	}
	if !s.options.Keyring.IsAccepted(now, (*slot).cookieKey) || s.options.IsRejected((*slot).Client) {
		return nil
	}
	return *slot
}

// HandleDatagram authenticates data, and executes the message that it completes. It does not retain data.
func (s *DatagramServer) HandleDatagram(data []byte, path udp.Path) {
	s.Counters.ReceivedCount.Add(1)
	packet, isValid := datagram.ParsePacket(data)
	if !isValid || packet.Type != datagram.TypeRequest {
		s.Counters.InvalidCount.Add(1)
		return
	}
	now := s.environment.GetWallTime()
	if session := s.findSession(now, path.Remote, packet.Cookie); session != nil {
		if fragment, isValid := packet.Open(session.ciphers, &s.plaintext); isValid {
			responder := &datagramResponder{
				server: s, session: session, path: path, id: packet.ID, transmission: fragment.Transmission,
				receivedAt: s.clock.Now(), replyLimit: min(cmp.Or(fragment.ReplyLimit, math.MaxInt), datagram.MaxPayloadBytes),
			}
			s.handleFragment(responder, fragment, s.options.Keyring.GetMessageTime(now, responder.receivedAt)-fragment.Time)
			return
		}
	}
	s.Counters.RejectedCount.Add(1)
	output := datagram.GetOutput()
	output.Add(datagram.NewRejection(packet.ID), path)
	s.send(output)
}

func (s *DatagramServer) handleFragment(r *datagramResponder, fragment datagram.Fragment, age time.Duration) {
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
	executed, fingerprint := &s.executed[hash%uint64(len(s.executed))], uint32(hash>>32)
	isRepeated := executed.fingerprint == fingerprint
	if isRepeated && uint16(fragment.Transmission) < executed.transmissionCount {
		s.Counters.ReplayedCount.Add(1)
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
		s.Counters.MalformedCount.Add(1)
		s.warn("dropped a malformed message", "client", r.session.Client.ID, "error", err)
	}
}
