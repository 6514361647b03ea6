package client

import (
	"cmp"
	"slices"
	"time"
	"weak"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/rpc"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/udp"
)

// followUpTime is how long a message with a Window accepts follow-ups after its last reply.
// The Peer applies the exact limit, so this only needs to exceed it.
const followUpTime = 4 * wire.MaxWindow

// lateReplyTime is how long an expired message accepts replies. Their round trips are what reveals a long queue.
const lateReplyTime = 5 * time.Second

// purpose says why a message is sent. fallback.go explains pings and probes.
type purpose uint8

const (
	purposeRequests purpose = iota
	purposePing
	purposeProbe
)

// sentRequest is a request that awaits a reply by datagram.
type sentRequest struct {
	attempt    rpc.Attempt
	start, end int32 // of its frame's body in the payload
	isAnswered bool
}

// deferredCommit is a Commit that was sent while a Store of its record was unanswered.
type deferredCommit struct {
	request *wire.Request
	attempt rpc.Attempt
}

// message holds the requests of one Flush to one server. The client's mutex guards it.
type message struct {
	route   *route
	id      datagram.MessageID
	grant   *grant
	ciphers *keyedCiphers
	payload []byte

	requests        []sentRequest // without the Commits
	replyLimit      int           // the sum over the requests
	frameCount      int
	unansweredCount int
	storedRecords   []wire.RecordID // one for each Store
	commits         []deferredCommit
	reassembler     datagram.Reassembler
	receivedCount   int // authenticated datagrams

	createdAt, expiresAt time.Duration
	retransmitAt         time.Duration // 0 if no retransmission is planned
	silentAt             time.Duration // when the lack of a reply starts to count as silence; 0 afterwards
	sentAt               [maxTransmissionCount]time.Duration
	sentTime             time.Duration // the datagram.Header.Time of the last transmission
	transmissionCount    uint8

	purpose   purpose
	hasWindow bool
	isExpired bool // it no longer counts toward any limit, and expiresAt is when it is removed
}

type keyedCiphers struct {
	datagram.Ciphers
	keys datagram.Keys
}

// getCiphersLocked caches its result behind a weak pointer, so a busy route reuses it and an idle one does not retain it.
func (r *route) getCiphersLocked() *keyedCiphers {
	ciphers := r.ciphers.Value()
	if ciphers == nil || ciphers.keys != r.grant.Keys {
		ciphers = &keyedCiphers{datagram.NewCiphers(r.grant.Keys), r.grant.Keys}
		r.ciphers = weak.Make(ciphers)
	}
	return ciphers
}

func (r *route) newMessageLocked(now time.Duration) *message {
	return &message{
		route: r, id: datagram.NewMessageID(), grant: r.grant, ciphers: r.getCiphersLocked(), createdAt: now,
		reassembler: datagram.Reassembler{GenerationBytes: datagram.MaxMessageBytes},
	}
}

// enqueueLocked adds request to the message that the next Flush sends.
func (r *route) enqueueLocked(now time.Duration, request *wire.Request, attempt rpc.Attempt) {
	m := r.queued.Load()
	if m == nil || m.frameCount == datagram.MaxRequestCount || len(m.payload)+len(request.Value) > datagram.MaxPayloadBytes-maxRequestOverheadBytes {
		r.flushQueuedLocked(now)
		m = r.newMessageLocked(now)
		const typicalFrameBytes = 160
		m.payload = make([]byte, 0, typicalFrameBytes+len(request.Value))
		r.queued.Store(m)
	}
	numbered, start := *request, len(m.payload)+wire.HeaderBytes
	numbered.ID, numbered.QueueingDelay = attempt.ID, attempt.QueueingDelay
	numbered.Deadline = min(now-m.createdAt+attempt.Deadline-attempt.QueuedAt, datagram.MaxMessageAge)
	if now < r.reportsMutedUntil {
		numbered.QueueingDelay = 0
	}
	m.payload = wire.AppendRequest(m.payload, &numbered)
	m.frameCount++
	r.lastDatagramID = max(r.lastDatagramID, attempt.ID)
	r.client.datagramRequestCount.Add(1)
	if request.Kind == wire.KindCommit {
		r.deferCommitLocked(request, attempt)
		return
	}
	m.requests = append(m.requests, sentRequest{attempt: attempt, start: int32(start), end: int32(len(m.payload))})
	m.countUnansweredLocked(&m.requests[len(m.requests)-1], 1)
	m.expiresAt = max(m.expiresAt, m.createdAt+numbered.Deadline)
	m.replyLimit += request.GetReplyLimit()
	m.hasWindow = m.hasWindow || request.Window > 0
	if request.Kind == wire.KindStore {
		m.storedRecords = append(m.storedRecords, request.Record)
	}
}

// deferCommitLocked attaches commit to an unanswered Store of its record. A server ignores a
// Commit that arrives first, so it has to be repeated if the Store turns out to have been lost.
func (r *route) deferCommitLocked(commit *wire.Request, attempt rpc.Attempt) {
	if r.unansweredCount == 0 {
		return
	}
	for _, m := range r.client.messages {
		if m.route == r && m.unansweredCount > 0 && len(m.commits) < len(m.storedRecords) && slices.Contains(m.storedRecords, commit.Record) {
			m.commits = append(m.commits, deferredCommit{commit.Clone(), attempt})
		}
	}
}

func (m *message) countUnansweredLocked(request *sentRequest, delta int) {
	m.unansweredCount += delta
	m.route.client.unansweredCount += delta
	m.route.unansweredCount += int32(delta)
	m.route.unansweredBytes += int32(delta) * (request.end - request.start)
}

func (r *route) flushQueuedLocked(now time.Duration) {
	if m := r.queued.Swap(nil); m != nil {
		m.startLocked(now)
	}
}

// startLocked transmits m for the first time. A message of only Commits gets no reply, and is forgotten.
func (m *message) startLocked(now time.Duration) {
	c := m.route.client
	c.budget.deposit()
	m.transmitLocked(now)
	if m.isWaiting() {
		m.silentAt = now + max(minSilenceTime, silenceTimeoutCount*m.getTimeout())
		c.messages[m.id] = m
		c.scheduleLocked(now, m.getDueTime())
	}
}

func (m *message) isWaiting() bool {
	return !m.isExpired && (m.unansweredCount > 0 || m.purpose != purposeRequests)
}

// transmitLocked seals m for the client's sendAndUnlock, and plans its retransmission.
func (m *message) transmitLocked(now time.Duration) {
	r, c := m.route, m.route.client
	header := datagram.Header{Time: m.createdAt + r.clockOffset, Transmission: m.transmissionCount}
	if len(m.storedRecords) > 0 && r.isOffsetLoaded {
		// A clock may have stepped since the offset was saved, and a Store with a time in the
		// future could be replayed at that time. This one only asks for the server's clock.
		header.Time = 0
	}
	if c.output == nil {
		c.output = datagram.GetOutput()
	}
	c.output.AddMessage(udp.Path{Remote: m.grant.Address}, m.ciphers.Ciphers, m.getEnvelope(), header, m.payload)
	m.sentAt[m.transmissionCount], m.sentTime = now, header.Time
	m.transmissionCount++
	m.planRetransmission(now)
}

func (m *message) getEnvelope() datagram.Envelope {
	return datagram.Envelope{Type: datagram.TypeRequest, ID: m.id, Cookie: m.grant.Cookie}
}

// getDueTime returns when handleTimerLocked has to run.
func (m *message) getDueTime() time.Duration {
	if !m.isWaiting() {
		return m.expiresAt + followUpTime // The delay lets one run remove all messages of an operation.
	}
	return min(m.expiresAt, cmp.Or(m.retransmitAt, m.expiresAt), cmp.Or(m.silentAt, m.expiresAt))
}

func (m *message) handleTimerLocked(now time.Duration) {
	if m.isWaiting() && m.silentAt != 0 && now >= min(m.silentAt, max(m.expiresAt, m.createdAt+minSilenceTime)) {
		m.silentAt = 0
		m.handleSilenceLocked(now)
	}
	if now >= m.expiresAt && m.isWaiting() { // The Peer reports the timeout.
		m.expireLocked()
		m.expiresAt = now + lateReplyTime
	} else if now >= m.expiresAt {
		m.removeLocked()
		return
	}
	if m.isWaiting() && m.retransmitAt != 0 && now >= m.retransmitAt {
		m.retransmitLocked(now)
	}
	m.route.client.scheduleLocked(now, m.getDueTime())
}

// findRequest returns nil if m has no request with the given ID.
func (m *message) findRequest(id uint64) *sentRequest {
	for index := range m.requests {
		if m.requests[index].attempt.ID == id {
			return &m.requests[index]
		}
	}
	return nil
}

func (m *message) markAnsweredLocked(request *sentRequest) {
	if !request.isAnswered && !m.isExpired {
		m.countUnansweredLocked(request, -1)
	}
	request.isAnswered = true
}

func (m *message) expireLocked() {
	for index := range m.requests {
		if request := &m.requests[index]; !request.isAnswered && !m.isExpired {
			m.countUnansweredLocked(request, -1)
		}
	}
	m.isExpired = true
}

func (m *message) removeLocked() {
	m.expireLocked()
	m.route.queued.CompareAndSwap(m, nil)
	delete(m.route.client.messages, m.id)
}
