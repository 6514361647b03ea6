package engine

import "time"

// This file limits the reads that overtake the client's own upload. Overloaded servers need no window: see shedding.go.

const (
	// minWindowSize leaves room for one more job while the other waits for a slow member.
	minWindowSize = 2
	// windowIncrement for each uncongested job lets the window grow by half in each round trip.
	windowIncrement = 0.5
	// windowLifetime is how long the window limits the jobs after the last congested one.
	windowLifetime = 3 * time.Second

	// Datagrams have no congestion control, and an upload's TCP acknowledgements wait behind the replies that overtake it.
	// So the window shrinks if such a read queues for overtakingDelay while over maxOvertakingBytes may be in flight.
	overtakingDelay    = 40 * time.Millisecond
	maxOvertakingBytes = 64 << 10
)

// congestionWindow bounds the jobs that have a slot. The scheduler's mutex guards it. The zero value bounds nothing.
type congestionWindow struct {
	size                    float64
	reducedAt, limitedUntil time.Duration
}

func (w *congestionWindow) isFull(now time.Duration, usedSlotCount int) bool {
	return now < w.limitedUntil && usedSlotCount >= int(w.size)
}

// recordCongestion halves the window, unless the job that started at startedAt has met the queue which did so last.
func (w *congestionWindow) recordCongestion(now, startedAt time.Duration, operationCount int) {
	if startedAt < w.reducedAt {
		return
	}
	if now >= w.limitedUntil || w.size > float64(operationCount) {
		w.size = float64(operationCount)
	}
	w.size = max(w.size/2, minWindowSize)
	w.reducedAt = now
	w.limitedUntil = now + windowLifetime
}

// getOvertakingBytes returns the size of the finished read's value if that has queued beside an upload, and otherwise 0.
func (e *execution) getOvertakingBytes(now time.Duration) int {
	if e.overtakingSince == 0 {
		return 0
	}
	result := e.read.Result()
	if now-e.overtakingSince < time.Duration(result.Rounds)*e.overtakingRoundTrip+overtakingDelay {
		return 0
	}
	return len(result.Value)
}

// isHeldBackLocked exempts a Store, because its write has already used the servers for a round.
func (s *scheduler) isHeldBackLocked(now time.Duration, j *job) bool {
	isStore := len(j.operations) > 0 && j.operations[0].Store != nil
	return !isStore && s.window.isFull(now, s.limits.SlotCount-s.freeSlotCount)
}
