package rpc

import "sync/atomic"

const (
	// The estimate needs minLossSampleCount requests, and halves its counts at maxLossSampleCount.
	minLossSampleCount = 16
	maxLossSampleCount = 128
	// maxLossGap limits the weight of an outage.
	maxLossGap = 8
)

// ticketLossMeter estimates the loss rate from the gaps between the numbers of the answered Ticket requests.
// A server answers those at once, whereas other requests may wait. The Peer's mutex guards all but lossPercent.
type ticketLossMeter struct {
	lastSentNumber, lastAnsweredNumber uint32
	expectedCount, receivedCount       int32
	lossPercent                        atomic.Int32
}

func (m *ticketLossMeter) allocateNumber() uint32 {
	m.lastSentNumber++
	return m.lastSentNumber
}

// recordReply takes replies in any order. isRepeated says that the first transmission got none.
func (m *ticketLossMeter) recordReply(number uint32, isRepeated bool) {
	if gap := int32(number - m.lastAnsweredNumber); gap > 0 {
		m.expectedCount += min(gap, maxLossGap)
		m.lastAnsweredNumber = number
	}
	if !isRepeated {
		m.receivedCount = min(m.receivedCount+1, m.expectedCount)
	}
	if m.expectedCount >= maxLossSampleCount {
		m.expectedCount /= 2
		m.receivedCount = min((m.receivedCount+1)/2, m.expectedCount) // Rounding down would keep one loss for ever.
	}
	if m.expectedCount >= minLossSampleCount {
		m.lossPercent.Store(100 * (m.expectedCount - m.receivedCount) / m.expectedCount)
	}
}
