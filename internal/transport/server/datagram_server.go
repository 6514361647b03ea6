package server

import (
	"bytes"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/transport/control"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/udp"
	"pickett.example/maskstore/internal/util/clock"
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
	number             uint64       // a hash of the keys, which identifies the client
	nextExpiryNoticeAt atomic.Int64 // the other fields are immutable
}

// executedMessage is an entry of the replay cache: a fingerprint in the upper half, and the count of transmissions in the
// lower. Executing a message again is safe, so the cache only saves work and bandwidth, and may forget an entry at any time.
type executedMessage uint64

func (m executedMessage) hasFingerprint(hash uint64) bool { return uint64(m)>>32 == hash>>32 }

func (m executedMessage) coversTransmission(transmission uint8) bool {
	return uint32(transmission) < uint32(m)
}

func newExecutedMessage(hash uint64, transmission uint8) executedMessage {
	return executedMessage(hash>>32<<32 | (uint64(transmission) + 1))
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
	batch       *datagramBatch // the first one

	seed      uint64
	sessions  []atomic.Pointer[cachedSession]
	executed  []atomic.Uint64 // see executedMessage
	storeTime atomic.Int64    // see recordStoreTime

	reassemblyMutex sync.Mutex
	reassembler     datagram.Reassembler
	rotateAt        atomic.Int64 // written under reassemblyMutex

	unflushed unflushedList[*datagramResponder]
}

// NewDatagramServer returns a server without a socket or a goroutine. options needs only Handler and Keyring.
func NewDatagramServer(options ListenerOptions, clock clock.Clock, environment Environment) *DatagramServer {
	s := newDatagramServer(newPipeline(options, clock, environment.Random), environment)
	s.flushReplies = s.FlushReplies
	s.startGoroutine = environment.StartGoroutine
	return s
}

func newDatagramServer(p *pipeline, environment Environment) *DatagramServer {
	s := &DatagramServer{
		pipeline: p, environment: environment, seed: environment.Random(),
		sessions:    make([]atomic.Pointer[cachedSession], environment.SessionCacheSize),
		executed:    make([]atomic.Uint64, environment.ReplayCacheSize),
		reassembler: datagram.Reassembler{GenerationBytes: reassemblyGenerationBytes},
	}
	s.batch = &datagramBatch{server: s}
	return s
}

func (s *DatagramServer) newBatch() udp.BatchHandler { return &datagramBatch{server: s} }

// FillGrant sets the times of grant, and a cookie that holds session.
func (s *DatagramServer) FillGrant(grant *control.Grant, session datagram.Session) {
	if s.options.OnGrant != nil {
		s.options.OnGrant()
	}
	now, key := s.environment.GetWallTime(), s.options.Keyring.GetCurrentKey()
	grant.ServerTime, grant.Lifetime = s.options.Keyring.GetMessageTime(now, s.clock.Now()), key.GetExpiry().Sub(now)
	grant.Cookie = key.SealCookie(session)
}

// BeginBatch implements udp.BatchHandler.
func (s *DatagramServer) BeginBatch(socketDelay time.Duration, datagramCount int) {
	s.batch.BeginBatch(socketDelay, datagramCount)
}

// HandleDatagram authenticates data, and executes the message that it completes. It does not retain data.
func (s *DatagramServer) HandleDatagram(data []byte, path udp.Path) {
	s.batch.HandleDatagram(data, path)
}

// EndBatch follows the HandleDatagram calls of one read, and sends their replies.
func (s *DatagramServer) EndBatch() { s.batch.EndBatch() }

// findSession returns nil unless cookie is valid now, and its certificate too.
// The cache is indexed by the sender, because the random nonce of a cookie would make a simulation irreproducible.
func (s *DatagramServer) findSession(now time.Time, sender netip.AddrPort, cookie []byte) *cachedSession {
	address := sender.Addr().As16()
	slot := &s.sessions[xxh3.HashSeed(address[:], s.seed+uint64(sender.Port()))%uint64(len(s.sessions))]
	cached := slot.Load()
	if cached == nil || !bytes.Equal(cached.cookie, cookie) {
		session, key := s.options.Keyring.OpenCookie(now, cookie)
		if key == nil {
			return nil
		}
		cached = &cachedSession{
			Session: session, cookie: bytes.Clone(cookie), cookieKey: key, ciphers: datagram.NewCiphers(session.Keys),
			number: xxh3.HashSeed(session.Keys[:], s.seed),
		}
		slot.Store(cached)
	}
	if !s.options.Keyring.IsAccepted(now, cached.cookieKey) || s.options.IsRejected(cached.Client) {
		return nil
	}
	return cached
}

// addFragment returns the payload of the message that fragment completes.
func (s *DatagramServer) addFragment(r *datagramResponder, fragment datagram.Fragment) (payload []byte, isComplete bool) {
	isRotationDue := func() bool { return int64(r.receivedAt) >= s.rotateAt.Load() }
	if payload, isWhole := fragment.GetWholePayload(); isWhole && !isRotationDue() {
		return payload, true
	}
	s.reassemblyMutex.Lock()
	defer s.reassemblyMutex.Unlock()
	if isRotationDue() {
		s.rotateAt.Store(int64(r.receivedAt + reassemblyGenerationTime))
		s.reassembler.Rotate()
	}
	return s.reassembler.AddFragment(r.session.Keys, r.id, fragment)
}
