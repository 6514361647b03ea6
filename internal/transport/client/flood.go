package client

import "errors"

// Costs are in bytes. Those of a TLS record and of a read stand for their CPU time.
const (
	recordCost = 512
	readCost   = 64
	// A solicited frame pays frameCreditFactor times its size plus frameCredit, which covers its cost on any network.
	frameCredit       = 1536
	frameCreditFactor = 2
	maxUnpaidCost     = 128 << 10
)

// ErrFlooded closes a connection whose InputBudget is exhausted.
var ErrFlooded = errors.New("the server sent far more than the requests asked for")

// InputBudget bounds the work that a server can cause a client, in proportion to the client's requests.
// All input costs, TLS KeyUpdate messages and empty records too, and only solicited frames pay.
// An exhausted budget is no evidence against the server, because a proxy can split its input into tiny reads.
type InputBudget struct {
	unpaidCost     int
	answeredCount  uint64
	lastFrameBytes int // of the latest solicited frame, whose duplicate may arrive in a later batch
}

// AddInput charges for one read.
func (b *InputBudget) AddInput(byteCount, recordCount int) {
	b.unpaidCost += byteCount + recordCount*recordCost + readCost
}

// AddFrame credits a frame on a connection that has carried requestCount requests.
// One that is not expected may still be a very late reply, so each unanswered request pays for one.
func (b *InputBudget) AddFrame(frameBytes int, isExpected, isFollowUp bool, requestCount uint64) {
	isAnswer := !isFollowUp && b.answeredCount < requestCount
	if isAnswer {
		b.answeredCount++
	}
	if isAnswer || isExpected {
		b.unpaidCost -= frameCreditFactor*frameBytes + frameCredit
		b.lastFrameBytes = frameBytes
	} else if frameBytes == b.lastFrameBytes {
		b.unpaidCost -= frameCreditFactor * frameBytes
		b.lastFrameBytes = 0
	}
}

// SettleBatch discards unused credit. A frame of which partialBytes have arrived counts as solicited until it is complete.
func (b *InputBudget) SettleBatch(partialBytes int) (isExhausted bool) {
	b.unpaidCost = max(b.unpaidCost, 0)
	return b.unpaidCost > maxUnpaidCost+frameCreditFactor*partialBytes
}
