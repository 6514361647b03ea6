package client

import (
	"math"
	"slices"
	"time"
	"weak"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/rpc"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/udp"
)

const (
	// maxTransmissionCount bounds the transmissions of a message.
	maxTransmissionCount = 8
	// followUpTime is how long a message with a Window accepts follow-ups after its last reply.
	// The Peer applies the exact limit, so this only needs to exceed it.
	followUpTime = 4 * wire.MaxWindow
	// lateReplyTime is how long an expired message accepts replies. Their round trips are what reveals a long queue.
	lateReplyTime = 5 * time.Second
)

// sentRequest is a request that awaits a reply by datagram.
type sentRequest struct {
	attempt    rpc.Attempt
	start, end int32 // of its frame's body in the payload
	isAnswered bool
}

// message holds the requests of one Flush to one server, or a probe.
type message struct {
	route   *route
	id      datagram.MessageID
	grant   *Grant
	ciphers *keyedCiphers
	payload []byte

	requests      []sentRequest // without the Commits
	storedRecords []wire.RecordID
	frameCount    int
	waitingCount  int // requests that are neither answered nor expired
	replyBytes    int // the most that a correct server sends
	sizeLimit     int // of the request and of the replies

	reassembler           datagram.Reassembler
	receivedCount         int // authenticated datagrams
	partialReplyBytes     int // the size of a reply of which some fragments have arrived
	createdAt, expiresAt  time.Duration
	createdUptime         time.Duration
	repeatAfter           time.Duration // the start of the current timeout
	sentAt                [maxTransmissionCount]time.Duration
	sentTime              time.Duration // the datagram.Header.Time of the last transmission
	transmissionCount     uint8
	retries               *rpc.Budget // has paid for a transmission; nil if none has
	isProbe, hasFollowUps bool
}

type keyedCiphers struct {
	datagram.Ciphers
	keys datagram.Keys
}

func (r *route) newMessageLocked(now time.Duration) *message {
	// The weak pointer lets a busy route reuse its ciphers, and an idle one free them.
	ciphers := r.ciphers.Value()
	if ciphers == nil || ciphers.keys != r.grant.Keys {
		ciphers = &keyedCiphers{datagram.NewCiphers(r.grant.Keys), r.grant.Keys}
		r.ciphers = weak.Make(ciphers)
	}
	if r.isAddressStale {
		r.lookUpLocked()
	}
	m := &message{
		route: r, id: datagram.NewMessageID(), grant: r.grant, ciphers: ciphers, sizeLimit: r.client.getSizeLimit(now),
		createdAt: now, createdUptime: r.client.environment.GetUptime(),
		reassembler: datagram.Reassembler{GenerationBytes: datagram.MaxMessageBytes},
	}
	r.messages, r.client.messages[m.id] = append(r.messages, m), m
	r.watchLocked()
	return m
}

// enqueueLocked adds request to the message that the next Flush sends.
func (r *route) enqueueLocked(now time.Duration, request *wire.Request, attempt rpc.Attempt) {
	if attempt.QueueingDelay > congestionDelay {
		r.congestedUntil = now + congestionMemory
	}
	if now < r.reportsMutedUntil {
		attempt.QueueingDelay = 0
	}
	if request.Kind == wire.KindCommit {
		// A server ignores a Commit that arrives first, so a Store that is repeated must bring it along.
		for _, m := range r.messages {
			if m.waitingCount > 0 && m.transmissionCount > 0 && m.hasRoom(request) && slices.Contains(m.storedRecords, request.Record) {
				m.appendFrame(request, attempt)
			}
		}
	}
	m := r.queued.Load()
	if m == nil || !m.hasRoom(request) {
		r.flushQueuedLocked(now)
		m = r.newMessageLocked(now)
		const typicalFrameBytes = 160
		m.payload = make([]byte, 0, typicalFrameBytes+len(request.Value))
		r.queued.Store(m)
	}
	start := len(m.payload) + wire.HeaderBytes
	m.appendFrame(request, attempt)
	r.lastDatagramID = max(r.lastDatagramID, attempt.ID)
	if request.Kind.IsRecordRequest() {
		r.client.stats.DatagramRequestCount++
	}
	if request.Kind == wire.KindCommit {
		return
	}
	m.requests = append(m.requests, sentRequest{attempt: attempt, start: int32(start), end: int32(len(m.payload))})
	m.countWaitingLocked(&m.requests[len(m.requests)-1], 1)
	m.expiresAt = max(m.expiresAt, min(attempt.Deadline, m.createdAt+datagram.MaxMessageAge))
	m.replyBytes += request.GetReplyLimit()
	m.hasFollowUps = m.hasFollowUps || request.Window > 0
	if request.Kind == wire.KindStore {
		m.storedRecords = append(m.storedRecords, request.Record)
	}
}

func (m *message) hasRoom(request *wire.Request) bool {
	return m.frameCount < datagram.MaxRequestCount && request.Kind != wire.KindExchange &&
		len(m.payload)+len(request.Value) <= m.sizeLimit-maxRequestOverheadBytes
}

func (m *message) appendFrame(request *wire.Request, attempt rpc.Attempt) {
	numbered := *request
	numbered.ID, numbered.QueueingDelay = attempt.ID, attempt.QueueingDelay
	numbered.Deadline = min(max(attempt.Deadline-m.createdAt, 0), datagram.MaxMessageAge)
	m.payload = wire.AppendRequest(m.payload, &numbered)
	m.frameCount++
}

func (m *message) countWaitingLocked(request *sentRequest, delta int) {
	m.waitingCount += delta
	m.route.waitingCount += delta
	m.route.waitingBytes += delta * int(request.end-request.start)
}

func (r *route) flushQueuedLocked(now time.Duration) {
	if m := r.queued.Swap(nil); m != nil {
		m.transmitLocked(now)
		if len(m.requests) == 0 { // A message of only Commits gets no reply.
			m.removeLocked()
		}
	}
}

// transmitLocked seals m for the client's unlock.
func (m *message) transmitLocked(now time.Duration) {
	r, c := m.route, m.route.client
	header := datagram.Header{Time: m.createdUptime + r.clockOffset, Transmission: m.transmissionCount, ReplyLimit: m.sizeLimit}
	if len(m.storedRecords) > 0 && r.isOffsetLoaded {
		// A clock may have stepped since the offset was saved, and a Store with a time in the
		// future could be replayed at that time. This one only asks for the server's clock.
		header.Time = 0
	}
	if c.output == nil {
		c.output = datagram.GetOutput()
	}
	c.output.AddMessage(udp.Path{Remote: r.address}, m.ciphers.Ciphers, m.getEnvelope(), header, m.payload)
	if m.transmissionCount > 0 {
		c.stats.RetransmissionCount++
	}
	m.sentAt[m.transmissionCount], m.repeatAfter, m.sentTime = now, now, header.Time
	m.transmissionCount++
}

func (m *message) getEnvelope() datagram.Envelope {
	return datagram.Envelope{Type: datagram.TypeRequest, ID: m.id, Cookie: m.grant.Cookie}
}

// findRequest returns nil if m has no request with the given ID.
func (m *message) findRequest(id uint64) *sentRequest {
	if index := slices.IndexFunc(m.requests, func(sent sentRequest) bool { return sent.attempt.ID == id }); index >= 0 {
		return &m.requests[index]
	}
	return nil
}

func (m *message) markAnsweredLocked(request *sentRequest) {
	if !request.isAnswered && m.waitingCount > 0 {
		m.countWaitingLocked(request, -1)
	}
	request.isAnswered = true
}

// takeRequestLocked removes an unanswered request from m, so that it can be sent on a connection.
func (m *message) takeRequestLocked(sent *sentRequest, reason dialReason) heldRequest {
	m.markAnsweredLocked(sent)
	held := heldRequest{request: new(wire.Request), attempt: sent.attempt, reason: reason, wasSent: true}
	if err := wire.DecodeRequest(m.payload[sent.start:sent.end], held.request); err != nil {
		panic(err) // This process has encoded it.
	}
	return held
}

// takeRequestsLocked removes m, and returns the requests that still wait for their replies.
func (m *message) takeRequestsLocked(reason dialReason) (requests []heldRequest) {
	for index := range m.requests {
		if sent := &m.requests[index]; !sent.isAnswered && m.waitingCount > 0 {
			requests = append(requests, m.takeRequestLocked(sent, reason))
		}
	}
	m.removeLocked()
	return requests
}

// takeAllRequestsLocked removes every message that has requests.
func (r *route) takeAllRequestsLocked() (requests []heldRequest) {
	for _, m := range slices.Clone(r.messages) {
		if m.waitingCount > 0 {
			requests = append(requests, m.takeRequestsLocked(dialNone)...)
		}
	}
	return requests
}

func (r *route) failMessagesLocked(err error) {
	firstID, lastID := uint64(math.MaxUint64), uint64(0)
	for _, held := range r.takeAllRequestsLocked() {
		firstID, lastID = min(firstID, held.attempt.ID), max(lastID, held.attempt.ID)
	}
	r.failLocked(firstID, lastID, err)
}

// expireMessagesLocked frees the window. The Peer reports the timeouts.
func (r *route) expireMessagesLocked(now time.Duration) {
	for _, m := range slices.Backward(r.messages) {
		switch {
		case now < m.expiresAt || m.transmissionCount == 0:
		case m.waitingCount > 0:
			m.stopWaitingLocked()
			m.expiresAt, r.lastExpiryAt = now+lateReplyTime, now
		default:
			m.removeLocked()
		}
	}
}

func (m *message) stopWaitingLocked() {
	for index := range m.requests {
		if !m.requests[index].isAnswered && m.waitingCount > 0 {
			m.countWaitingLocked(&m.requests[index], -1)
		}
	}
}

func (m *message) removeLocked() {
	r := m.route
	m.stopWaitingLocked()
	r.queued.CompareAndSwap(m, nil)
	r.messages = slices.DeleteFunc(r.messages, func(other *message) bool { return other == m })
	delete(r.client.messages, m.id)
}
