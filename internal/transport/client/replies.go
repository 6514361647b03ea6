package client

import (
	"bytes"
	"fmt"
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/rpc"
	"pickett.example/maskstore/internal/transport/control"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/udp"
)

const (
	// maxReplyDatagramCount, plus an allowance for each request's follow-ups, exceeds twice the datagrams that a
	// correct server sends for one transmission. Further ones are not decrypted.
	maxReplyDatagramCount = 128
	// minClockCorrection is the smallest error in a message's time for which the server's retry frame is obeyed.
	minClockCorrection = 10 * time.Millisecond
)

// handleDatagram runs on the receiving goroutine. The source address is irrelevant: a reply
// counts for the server whose key opens it, and only while its message is outstanding.
func (c *Client) handleDatagram(data []byte, _ udp.Path) {
	packet, isValid := datagram.ParsePacket(data)
	if !isValid || packet.Type == datagram.TypeRequest {
		return
	}
	m, payload, transmission := c.openReply(&packet)
	if len(payload) == 0 {
		return
	}
	err := control.VisitFrames(payload, func(body []byte) error { return c.handleFrame(m, transmission, body) })
	if c.reply.Value, c.reply.Control = nil, nil; err != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.messages[m.id] == m {
			m.route.failMessagesLocked(fmt.Errorf("%w: %w", rpc.ErrMalformedReply, err))
		}
	}
}

// openReply returns the payload that packet completes, if any, and the transmission that it answers.
func (c *Client) openReply(packet *datagram.Packet) (m *message, payload []byte, transmission uint8) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	m, now := c.messages[packet.ID], clock.GetUptime()
	switch {
	case m == nil || m.receivedCount >= int(m.transmissionCount)*(maxReplyDatagramCount+2*len(m.requests)*(wire.MaxFollowUpCount+2)):
		return nil, nil, 0
	case packet.Type == datagram.TypeRejection:
		m.handleRejectionLocked(now)
		return nil, nil, 0
	}
	fragment, isValid := packet.Open(m.ciphers.Ciphers, &c.plaintext)
	if !isValid || fragment.Transmission >= m.transmissionCount {
		return nil, nil, 0
	}
	if c.options.IsRevoked(m.grant.Server) {
		m.route.failMessagesLocked(pki.ErrRevoked)
		return nil, nil, 0
	}
	m.recordFragmentLocked(now, &fragment)
	payload, _ = m.reassembler.AddFragment(m.grant.Keys, m.id, fragment)
	return m, payload, fragment.Transmission
}

// recordFragmentLocked updates the estimates with an authenticated datagram.
func (m *message) recordFragmentLocked(now time.Duration, fragment *datagram.Fragment) {
	r, c, sentAt := m.route, m.route.client, m.sentAt[fragment.Transmission]
	if m.receivedCount++; m.receivedCount == 1 && len(m.storedRecords) == 0 {
		if r.roundTrip.addSample(now - sentAt); now-sentAt > r.roundTrip.minimum+congestionDelay {
			r.congestedUntil = now + congestionMemory
		}
	}
	r.lastReplyAt, r.isSilent, r.storeTime = now, false, min(fragment.StoreTime, maxStoreTime)
	r.lastAnsweredSentAt, r.nextRetransmitAt, r.silentCount, r.checkCount = max(r.lastAnsweredSentAt, sentAt), 0, 0, 0
	c.silentRoutes, c.isBlocked = c.silentRoutes[:0], false
	if m.retransmitAt != 0 { // The rest of the reply is probably on its way.
		m.retransmitAt = max(m.retransmitAt, now+minTimeoutMargin)
	}

	// The server read its clock between sentAt and now.
	offset := min(max(r.clockOffset, fragment.Time-now), fragment.Time-sentAt)
	c.isDirty = c.isDirty || (r.clockOffset-offset).Abs() > datagram.MaxMessageLead/4
	r.clockOffset, r.isOffsetLoaded = offset, false
}

// handleFrame holds no lock while it passes a reply to the receiver.
func (c *Client) handleFrame(m *message, transmission uint8, body []byte) error {
	if body[0] >= control.KindOversize {
		c.mutex.Lock()
		defer c.sendAndUnlock()
		if c.messages[m.id] != m {
			return nil
		}
		return m.handleControlFrameLocked(clock.GetUptime(), transmission, body)
	}
	if err := wire.DecodeReply(body, &c.reply); err != nil {
		return err
	}
	if c.acceptReply(m, transmission) {
		c.setBatchReceiver(m.route.receiver)
		m.route.receiver.HandleReply(clock.Now(), &c.reply)
	}
	return nil
}

// acceptReply reports whether c.reply is a follow-up or the first reply to a request of m.
func (c *Client) acceptReply(m *message, transmission uint8) bool {
	c.mutex.Lock()
	defer c.sendAndUnlock()
	request := m.findRequest(c.reply.ID)
	switch {
	case request == nil || c.messages[m.id] != m:
		return false
	case c.reply.Kind == wire.KindFollowUp:
		return true
	case request.isAnswered:
		return false
	}
	if m.markAnsweredLocked(request); m.unansweredCount == 0 && !m.isExpired {
		m.finishLocked(clock.GetUptime(), transmission)
	}
	return true
}

// finishLocked follows the last reply to m, which answered the given transmission.
func (m *message) finishLocked(now time.Duration, transmission uint8) {
	r := m.route
	if m.expiresAt = now + followUpTime; !m.hasWindow {
		m.removeLocked()
	}
	if transmission > 0 && len(m.commits) > 0 && r.grant != nil {
		for _, commit := range m.commits {
			r.enqueueLocked(now, commit.request, commit.attempt)
		}
		r.flushQueuedLocked(now)
	}
	r.client.postponeTimerLocked(now)
}

func (c *Client) setBatchReceiver(receiver rpc.Receiver) {
	if c.batchReceiver != nil && c.batchReceiver != receiver {
		c.batchReceiver.HandleBatchEnd()
	}
	c.batchReceiver = receiver
}

func (m *message) handleControlFrameLocked(now time.Duration, transmission uint8, body []byte) error {
	if id, isMatch := control.ParseNumberFrame(body, control.KindOversize); isMatch {
		if m.replyLimit <= datagram.MaxPayloadBytes {
			return fmt.Errorf("%w: replies of at most %d bytes are said to exceed %d", wire.ErrMalformed, m.replyLimit, datagram.MaxPayloadBytes)
		}
		if request := m.findRequest(id); request != nil && !request.isAnswered {
			s := m.route.openStreamLocked(now)
			s.keepOpenLocked(now + streamReuseTime)
			m.moveRequestLocked(s, request)
			s.link.Flush()
		}
	} else if number, isMatch := control.ParseNumberFrame(body, control.KindDelay); isMatch {
		delay := time.Duration(min(number, uint64(datagram.MaxMessageAge)))
		m.planRetransmission(m.sentAt[transmission] + delay)
		m.route.reportsMutedUntil = now + delay + 2*rpc.MaxReportAge
	} else if body[0] == control.KindProbe && m.purpose != purposeRequests {
		m.handleProbeReplyLocked(now)
	} else if cookie := body[1:]; body[0] == control.KindRetry && len(cookie) <= datagram.MaxCookieBytes {
		m.handleRetryLocked(now, transmission, cookie)
	} else {
		return fmt.Errorf("%w: unexpected control frame of kind %#x and %d bytes", wire.ErrMalformed, body[0], len(body))
	}
	return nil
}

// handleRetryLocked sends m again at once if it now has a better cookie or time.
func (m *message) handleRetryLocked(now time.Duration, transmission uint8, cookie []byte) {
	r := m.route
	if len(cookie) > 0 {
		moved := *m.grant
		moved.Cookie = bytes.Clone(cookie)
		if m.grant = &moved; r.grant != nil && r.grant.Keys == moved.Keys {
			r.grant, r.client.isDirty = &moved, true
		}
	}
	isCorrected := len(cookie) > 0 || (m.createdAt+r.clockOffset-m.sentTime).Abs() >= minClockCorrection
	if isCorrected && m.isWaiting() && transmission+1 == m.transmissionCount {
		m.repeatLocked(now)
		r.client.scheduleLocked(now, m.getDueTime())
	}
}
