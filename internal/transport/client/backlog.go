package client

import (
	"time"

	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/rpc"
)

const (
	// A reply that needs over slowReplyTime to arrive shows a slow link.
	slowReplyTime = 100 * time.Millisecond
	// maxAnswerGap is twice the time that the largest message needs on the slowest supported link.
	maxAnswerGap = 2 * time.Second
	// Each faster sample lowers linkBacklog.timePerByte by at most this fraction, which halves it in about three writes.
	speedGainDivisor = 32
)

// linkBacklog estimates which datagrams may still wait in the queues of the client's own link, which all
// routes share. Repeating such a message would only lengthen the queue. An offset counts all bytes transmitted so far.
type linkBacklog struct {
	sentOffset, answeredOffset int
	answeredAt                 time.Duration // when answeredOffset last rose
	emptyAt                    time.Duration // of the uplink, at the slowest supported speed
	downloadingAt              time.Duration // when a fragment of a large reply last arrived
	largeReplyDueAt            time.Duration // of the latest lookup behind an upload that was repeated for its missing fragments

	// deliveredBytes counts the answered messages. Those of one message's round trip show a speed that the uplink has at least.
	deliveredBytes int
	timePerByte    time.Duration // a recent maximum, because a shaper lets the start of a burst pass at once
	measuredAt     time.Duration
}

// backlogEntry is the latest transmission of a message.
type backlogEntry struct {
	offset   int
	leavesAt time.Duration // at the slowest supported speed
}

func (b *linkBacklog) addTransmission(now time.Duration, byteCount int) backlogEntry {
	b.sentOffset += byteCount
	b.emptyAt = max(b.emptyAt, now) + rpc.GetTransferTime(byteCount)
	return backlogEntry{b.sentOffset, b.emptyAt}
}

// getByteCount returns the bytes that were transmitted after the latest message with an answer.
func (b *linkBacklog) getByteCount() int { return b.sentOffset - b.answeredOffset }

// isQueued reports whether the transmission at sentAt, which ends at offset, waits behind earlier ones that are still being answered.
// The latest answer counts only for as long as it took, because prompt answers from the first members show no queue.
func (b *linkBacklog) isQueued(now, sentAt time.Duration, offset int) bool {
	return b.answeredOffset < offset && now-b.answeredAt < min(b.answeredAt-sentAt, maxAnswerGap)
}

// recordAnswer takes the offset of a transmission that has reached its server.
func (b *linkBacklog) recordAnswer(now time.Duration, offset int) {
	if offset > b.answeredOffset {
		b.answeredOffset, b.answeredAt = offset, now
		b.emptyAt = min(b.emptyAt, now+rpc.GetTransferTime(b.sentOffset-offset))
	}
}

// recordDelivery follows the first answer to m, if that answers its first transmission.
func (b *linkBacklog) recordDelivery(now time.Duration, m *message) {
	b.deliveredBytes += len(m.payload)
	// The time of fewer bytes is mostly the round trip.
	if byteCount := b.deliveredBytes - m.earlierDeliveredBytes; byteCount > smallMessageBytes {
		sample := min((now-m.sentAt[0])/time.Duration(byteCount), rpc.GetTransferTime(1))
		b.timePerByte, b.measuredAt = max(sample, b.timePerByte-b.timePerByte/speedGainDivisor), now
	}
}

// getDepartureTimeLocked returns the latest time at which m leaves the uplink, as far as the answers to other messages show.
func (m *message) getDepartureTimeLocked() time.Duration {
	switch b := &m.route.client.backlog; {
	case m.backlog.offset > b.answeredOffset:
		leavesAt := min(m.backlog.leavesAt, b.emptyAt)
		// A large message is too expensive to repeat on an estimate, and its probe shows a loss.
		if len(m.payload) <= smallMessageBytes && b.measuredAt > m.sentAt[0] {
			leavesAt = min(leavesAt, max(b.answeredAt, m.repeatAfter)+time.Duration(m.backlog.offset-b.answeredOffset)*b.timePerByte)
		}
		// A link that is slower than supported shows itself by the earlier messages whose answers still arrive.
		return max(leavesAt, 2*b.answeredAt-m.repeatAfter)
	case len(m.payload) > smallMessageBytes:
		return min(b.answeredAt, m.repeatAfter+rpc.StallTime)
	}
	return m.repeatAfter
}

// mayWaitInDownlinkLocked allows for the b+1 values that a read requests, so a liar's fragments delay nothing for longer.
func (m *message) mayWaitInDownlinkLocked(now, timeout time.Duration) bool {
	c := m.route.client
	return now < c.backlog.downloadingAt+timeout && now < m.repeatAfter+rpc.GetTransferTime(c.Thresholds.Vouch*datagram.MaxPayloadBytes)
}
