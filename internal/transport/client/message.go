package client

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/rpc"
	"pickett.example/maskstore/internal/transport/udp"
)

const (
	// maxTransmissionCount bounds the transmissions of a message.
	maxTransmissionCount = 8
	// followUpMargin is how much longer than its Window a message accepts follow-ups after its reply.
	// The Peer applies the exact limit, so this only needs to exceed it.
	followUpMargin = 3 * wire.MaxWindow
	// lateReplyTime is how long an expired message accepts replies. Their round trips are what reveals a long queue.
	lateReplyTime = 5 * time.Second
)

// message is one request or probe in datagrams. A client that has requests to batch is busy, and uses TLS.
type message struct {
	route   *route
	id      datagram.MessageID
	grant   *Grant
	ciphers datagram.Ciphers
	payload []byte

	// These describe the request, and are zero in a probe.
	attempt         rpc.Attempt
	kind            wire.Kind
	priority        wire.Priority
	isRedundant     bool // see wire.Request
	record          wire.RecordID
	replyBytes      int // the most that a correct server sends
	window          time.Duration
	isFirstOfBatch  bool // see windowState
	isBehindValues  bool // the client's link may have had a queue at the first transmission
	isWaiting       bool // neither answered nor expired
	needsConnection bool // says the server, which has refused to answer in datagrams
	hasTable        bool // the request or its reply may be large because of a request table alone
	hasCommit       bool // follows the Store in payload

	sizeLimit          int // of the request and of the replies
	reassembler        datagram.Reassembler
	receivedCount      int // authenticated datagrams
	replyFragmentBytes int // the size of the largest reply of which a fragment has arrived

	createdUptime, expiresAt time.Duration
	repeatAfter              time.Duration // the start of the current timeout
	sentAt                   [maxTransmissionCount]time.Duration
	transmissionCount        uint8
	firstOffset              int // see linkBacklog
	earlierDeliveredBytes    int // linkBacklog.deliveredBytes at the first transmission
	backlog                  backlogEntry
	probe                    *message      // has followed this large Store; nil if none has
	overtakenAt              time.Duration // when the probe was first found answered, or 0
	retries                  *rpc.Budget   // has paid for a transmission; nil if none has
}

func (r *route) newMessageLocked(now time.Duration) *message {
	if r.isAddressStale {
		r.lookUpLocked()
	}
	m := &message{
		route: r, id: r.client.NewMessageID(), grant: r.grant, ciphers: r.getCiphersLocked(),
		sizeLimit:     r.client.getSizeLimit(now),
		createdUptime: r.client.environment.GetUptime(), reassembler: datagram.Reassembler{GenerationBytes: datagram.MaxMessageBytes},
	}
	r.messages, r.client.messages[m.id] = append(r.messages, m), m
	r.watchLocked()
	return m
}

// sendMessageLocked transmits request in datagrams.
func (r *route) sendMessageLocked(now time.Duration, request *wire.Request, attempt rpc.Attempt) {
	if attempt.QueueingDelay > congestionDelay {
		r.congestedUntil = now + congestionMemory
	}
	numbered := *request
	numbered.ID, numbered.Deadline = attempt.ID, min(attempt.Deadline-now, datagram.MaxMessageAge)
	numbered.Priority = 0 // The envelope has it.
	if now >= r.reportsMutedUntil {
		numbered.QueueingDelay = attempt.QueueingDelay
	}
	const typicalFrameBytes = 160
	m := r.newMessageLocked(now)
	m.isBehindValues = r.client.backlog.getByteCount() > smallMessageBytes
	m.isFirstOfBatch = request.Kind != wire.KindCommit && r.countRequestLocked(now)
	m.payload = wire.AppendRequest(make([]byte, 0, typicalFrameBytes+request.GetPayloadBytes()), &numbered)
	m.attempt, m.kind, m.record, m.expiresAt = attempt, request.Kind, request.Record, now+numbered.Deadline
	m.replyBytes, m.window, m.isWaiting = request.GetReplyLimit(), request.Window, true
	m.priority, m.isRedundant = request.Priority, request.IsRedundant
	m.sizeLimit = m.getSizeLimit(now)
	m.hasTable = (len(request.Table) > 0 || request.TableChoice == wire.TableAny) && len(request.Value) <= smallMessageBytes
	m.transmitLocked(now)
	if request.Kind.IsRecordRequest() {
		r.client.stats.DatagramRequestCount++
	}
	if request.Kind != wire.KindCommit {
		return
	}
	m.removeLocked() // It gets no reply.
	for _, store := range r.messages {
		// A server ignores a Commit that arrives first, so a Store that is repeated must bring it along.
		if store.isWaiting && store.kind == wire.KindStore && store.record == request.Record && !store.hasCommit {
			store.payload, store.hasCommit = append(store.payload, m.payload...), true
		}
	}
}

// transmitLocked seals m for the client's next unlock.
func (m *message) transmitLocked(now time.Duration) {
	r, c := m.route, m.route.client
	header := datagram.Header{Time: m.createdUptime + r.clockOffset, Transmission: m.transmissionCount, ReplyLimit: m.sizeLimit}
	if m.kind == wire.KindStore && r.isOffsetLoaded {
		// A clock may have stepped since the offset was saved, and a Store with a time in the
		// future could be replayed at that time. This one only asks for the server's clock.
		header.Time = 0
	}
	if c.output == nil {
		c.output = datagram.GetOutput()
	}
	c.output.AddMessage(udp.Path{Remote: r.address}, m.ciphers, m.getEnvelope(), header, m.payload)
	m.backlog = c.backlog.addTransmission(now, len(m.payload))
	if m.transmissionCount > 0 {
		c.stats.RetransmissionCount++
	} else {
		m.firstOffset, m.earlierDeliveredBytes = m.backlog.offset, c.backlog.deliveredBytes
	}
	m.sentAt[m.transmissionCount], m.repeatAfter = now, now
	m.transmissionCount++
}

func (m *message) getEnvelope() datagram.Envelope {
	envelope := datagram.Envelope{Type: datagram.TypeRequest, ID: m.id, Cookie: m.grant.Cookie, Priority: m.priority}
	if m.isRedundant && m.transmissionCount == 0 { // A repetition shows that the call needs the reply.
		envelope.Priority = m.priority.GetRedundant()
	}
	return envelope
}

func (m *message) isProbe() bool { return m.kind == 0 }

// moveLocked removes m, which is waiting, and places its request again.
func (m *message) moveLocked(now time.Duration, needsConnection bool) {
	m.removeLocked()
	held := heldRequest{request: new(wire.Request), attempt: m.attempt, needsConnection: needsConnection}
	body, _, _ := wire.SplitFrame(m.payload)
	if err := wire.DecodeRequest(body, held.request); err != nil {
		panic(err) // This process has encoded it.
	}
	held.request.Priority = m.priority
	m.route.placeAgainLocked(now, held)
}

func (r *route) listWaitingMessages() []*message {
	return slices.DeleteFunc(slices.Clone(r.messages), func(m *message) bool { return !m.isWaiting })
}

func (m *message) failLocked(err error) {
	m.removeLocked()
	m.route.failLocked(m.attempt.ID, m.attempt.ID, err)
}

// expireMessagesLocked frees the window. The Peer reports the timeouts.
func (r *route) expireMessagesLocked(now time.Duration) {
	for _, m := range slices.Backward(r.messages) {
		switch {
		case now < m.expiresAt:
		case !m.isWaiting:
			m.removeLocked()
		case m.attempt.IsBehindUpload && now < m.attempt.Deadline: // Its timeout allows for the upload, and so outlasts the message.
			m.moveLocked(now, true)
		default:
			m.isWaiting, m.expiresAt, r.lastExpiryAt = false, now+lateReplyTime, now
			id := m.attempt.ID
			r.client.callbacks = append(r.client.callbacks, func() { r.receiver.HandleDatagramExpiry(id) })
			if r.silentAloneSince == 0 && r.lastReplyAt < m.sentAt[0] && r.client.contactAt > m.sentAt[0] {
				r.silentAloneSince = m.sentAt[0] // The expiry time would rank r behind the servers whose dials have failed since.
			}
		}
	}
}

func (m *message) removeLocked() {
	r := m.route
	r.messages = slices.DeleteFunc(r.messages, func(other *message) bool { return other == m })
	delete(r.client.messages, m.id)
}
