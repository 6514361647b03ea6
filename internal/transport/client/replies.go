package client

import (
	"bytes"
	"fmt"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/control"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/rpc"
	"pickett.example/maskstore/internal/transport/udp"
)

// maxReplyDatagramCount exceeds twice what a correct server sends for one transmission. Further ones are not decrypted.
const maxReplyDatagramCount = 160

// HandleDatagram processes one datagram. Calls of it and of EndBatch must not overlap. The source address
// is irrelevant: a reply counts for the server whose key opens it, and only while its message is outstanding.
func (c *Client) HandleDatagram(data []byte, _ udp.Path) {
	packet, isValid := datagram.ParsePacket(data)
	if !isValid || packet.Type == datagram.TypeRequest {
		return
	}
	if packet.Type == datagram.TypeBusy {
		c.handleRefusal(packet.ID, packet.Cutoff)
		return
	}
	m, payload, transmission := c.openReply(&packet)
	err := control.VisitFrames(payload, func(body []byte) error { return c.handleFrame(m, transmission, body) })
	c.reply.Value, c.reply.Table, c.reply.Control = nil, nil, nil
	if err != nil {
		c.lock()
		defer c.unlock()
		if c.messages[m.id] == m {
			m.failLocked(fmt.Errorf("%w: %w", rpc.ErrMalformedReply, err))
		}
	}
}

// EndBatch follows one or more calls of HandleDatagram. It tells only one receiver, whose flush serves the whole client.
func (c *Client) EndBatch() {
	if c.batchReceiver != nil {
		c.batchReceiver.HandleBatchEnd()
		c.batchReceiver = nil
	}
}

// handleRefusal ends a request that its server sheds. The refusal also shows that the path carries datagrams.
// It may be forged, so it ends only a request that has a priority, and changes nothing that outlasts a few seconds.
func (c *Client) handleRefusal(id datagram.MessageID, cutoff wire.Priority) {
	now := c.lock()
	m := c.messages[id]
	if m == nil || m.priority == 0 || (!m.isWaiting && !m.isProbe()) {
		c.unlock()
		return
	}
	m.removeLocked()
	m.route.recordDatagramLocked(now)
	m.route.cancelCheckLocked()
	c.unlock()
	m.route.receiver.HandleCutoff(now, cutoff)
	if !m.isProbe() {
		m.route.receiver.HandleFailure(m.attempt.ID, m.attempt.ID, rpc.ErrBusy)
	}
}

// openReply returns the payload that packet completes, if any, and the transmission that it answers.
func (c *Client) openReply(packet *datagram.Packet) (m *message, payload []byte, transmission uint8) {
	now := c.lock()
	defer c.unlock()
	m = c.messages[packet.ID]
	if m == nil || m.receivedCount >= int(m.transmissionCount)*maxReplyDatagramCount {
		return nil, nil, 0
	}
	if packet.Type == datagram.TypeRejection {
		m.route.isRejected = m.route.isRejected || m.grant == m.route.grant
		return nil, nil, 0
	}
	fragment, isValid := packet.Open(m.ciphers, &c.plaintext)
	if !isValid || fragment.Transmission >= m.transmissionCount {
		return nil, nil, 0
	}
	if c.IsRevoked(m.grant.Server) {
		m.failLocked(pki.ErrRevoked)
		return nil, nil, 0
	}
	m.recordFragmentLocked(now, &fragment)
	if m.priority != 0 {
		m.route.receiver.HandleCutoff(now, packet.Cutoff)
	}
	m.replyFragmentBytes = min(max(m.replyFragmentBytes, int(fragment.Count)*datagram.MaxBytes), m.sizeLimit)
	payload, _ = m.reassembler.AddFragment(m.grant.Keys, m.id, fragment)
	return m, payload, fragment.Transmission
}

// recordFragmentLocked learns from an authenticated datagram.
func (m *message) recordFragmentLocked(now time.Duration, fragment *datagram.Fragment) {
	r, c := m.route, m.route.client
	m.receivedCount++
	c.isDirty = c.isDirty || (r.stalledAt != 0 && r.lastReplyAt == 0) // see ExportRoutes
	if now-c.contactAt > recheckInterval {
		c.cancelChecksLocked()
	}
	r.recordDatagramLocked(now)
	r.lastReplyAt, r.storeTime, r.repeatCount, r.extraProbeCount, r.isRejected = now, fragment.StoreTime, 0, 0, false
	if sentAt := m.sentAt[fragment.Transmission]; sentAt-r.lastAnsweredSentAt > maxProbeGap {
		r.reachableSince = sentAt
	}
	r.lastAnsweredSentAt = max(r.lastAnsweredSentAt, m.sentAt[fragment.Transmission])
	if c.backlog.recordAnswer(now, m.firstOffset); fragment.Transmission == m.transmissionCount-1 {
		c.backlog.recordAnswer(now, m.backlog.offset)
	}
	if m.receivedCount == 1 && fragment.Transmission == 0 {
		c.backlog.recordDelivery(now, m)
	}
	if !m.isProbe() && int(fragment.Count)*datagram.MaxBytes > smallMessageBytes {
		c.backlog.downloadingAt = now
		if now-m.sentAt[fragment.Transmission] > r.receiver.Health().BaseRoundTrip+slowReplyTime {
			r.receiver.HandleDownloadProgress(now, datagram.MaxBytes, m.sizeLimit)
		}
	}

	// The server read its clock between the transmission and now.
	earliest := fragment.Time - c.environment.GetUptime()
	offset := min(max(r.clockOffset, earliest), earliest+now-m.sentAt[fragment.Transmission])
	c.isDirty = c.isDirty || (r.clockOffset-offset).Abs() > datagram.MaxMessageLead/4
	r.clockOffset, r.isOffsetLoaded = offset, false
}

// handleFrame holds no lock while it passes a reply to the receiver.
func (c *Client) handleFrame(m *message, transmission uint8, body []byte) error {
	if _, cutoff, isMatch := control.ParseBusyFrame(body); isMatch {
		c.handleRefusal(m.id, cutoff)
		return nil
	}
	if body[0] >= control.MinKind {
		now := c.lock()
		defer c.unlock()
		if c.messages[m.id] != m {
			return nil
		}
		return m.handleControlFrameLocked(now, transmission, body)
	}
	if err := wire.DecodeReply(body, &c.reply); err != nil {
		return err
	}
	// The Peer ignores a duplicate, and a reply of the wrong kind.
	if receiver := m.route.receiver; c.reply.ID == m.attempt.ID && !m.isProbe() {
		c.batchReceiver = receiver
		if sentAt := c.finishMessage(m, transmission); sentAt != 0 && transmission > 0 {
			receiver.HandleDelayedSend(c.reply.ID, sentAt)
		}
		receiver.HandleReply(c.environment.Now(), &c.reply)
	}
	return nil
}

// finishMessage returns the time of the transmission that c.reply answers, or 0 if that is not the first reply to m.
func (c *Client) finishMessage(m *message, transmission uint8) (sentAt time.Duration) {
	now := c.lock()
	defer c.unlock()
	if c.reply.Kind == m.kind {
		m.recordRoundTripLocked(now, now-m.sentAt[transmission])
	}
	if c.reply.Kind != m.kind || !m.isWaiting {
		return 0
	}
	if transmission > 0 && m.retries != nil {
		// The earlier transmission was lost and not merely late. Such repetitions
		// pay for themselves as long as half of them succeed, which none do in an outage.
		m.retries.Deposit(2)
		c.lossyUntil = now + recheckInterval
		m.recordLossLocked(now, false)
	}
	m.isWaiting, m.expiresAt = false, now+m.window+followUpMargin
	if m.window <= 0 {
		m.removeLocked()
	}
	m.route.demand.Add(1)
	if m.route.isBusyLocked(now) {
		m.route.requestDialLocked(now, dialRequired)
	}
	return m.sentAt[transmission]
}

func (m *message) handleControlFrameLocked(now time.Duration, transmission uint8, body []byte) error {
	r := m.route
	m.probe = nil // m has arrived, so a probe that overtakes it proves no loss.
	if id, isMatch := control.ParseNumberFrame(body, control.KindOversize); isMatch {
		if m.replyBytes <= m.sizeLimit {
			return fmt.Errorf("%w: replies of at most %d bytes are said to exceed %d", wire.ErrMalformed, m.replyBytes, m.sizeLimit)
		}
		// A lie must not cost a handshake, so the request moves to a connection only if its operation repeats it.
		m.needsConnection = id&^wire.InspectionFlag == m.attempt.ID
	} else if number, isMatch := control.ParseNumberFrame(body, control.KindDelay); isMatch {
		delay := time.Duration(min(number, uint64(datagram.MaxMessageAge)))
		m.repeatAfter = m.sentAt[transmission] + delay
		// Reporting the server's own delay as queueing would cause further delays.
		r.reportsMutedUntil = now + delay + 2*rpc.MaxReportAge
	} else if body[0] == control.KindProbe && m.isProbe() {
		m.removeLocked()
		r.handleProbeReplyLocked(now)
		// A probe that has waited in a queue may have arrived directly behind its Store. Repeat then allows for the fsync.
		isTimely := now-m.sentAt[transmission] <= r.receiver.Health().GetTimeout()
		for _, store := range r.listWaitingMessages() {
			if store.probe == m && isTimely && store.recordLossLocked(now, false) {
				store.moveLocked(now, true)
			}
		}
	} else if cookie := body[1:]; body[0] == control.KindRetry && len(cookie) <= datagram.MaxCookieBytes {
		m.handleRetryLocked(now, cookie)
	} else {
		return fmt.Errorf("%w: unexpected control frame of kind %#x and %d bytes", wire.ErrMalformed, body[0], len(body))
	}
	return nil
}

// handleRetryLocked answers the server's correction of a message's cookie or time. One frame
// corrects both, and a lying server must gain no more, so later transmissions are left to Repeat.
func (m *message) handleRetryLocked(now time.Duration, cookie []byte) {
	r := m.route
	if len(cookie) > 0 {
		moved := *m.grant
		moved.Cookie = bytes.Clone(cookie)
		// The cookie's length moves the fragments' boundaries, and a server of revision 2 would combine both kinds.
		delete(r.client.messages, m.id)
		m.id, m.grant = r.client.NewMessageID(), &moved
		r.client.messages[m.id] = m
		if r.grant != nil && r.grant.Keys == moved.Keys {
			r.grant, r.client.isDirty = &moved, true
		}
	}
	if (m.isWaiting || m.isProbe()) && m.transmissionCount == 1 {
		m.transmitLocked(now)
	}
}
