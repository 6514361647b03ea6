package ownership

import (
	"math/bits"
	"time"
)

// An agent that sends heartbeats may still be stuck, slow, or cut off from some servers. So the agents behind it in a
// partition's order join in while work remains, in steps that double their number. No reply of a server can prevent that.

const (
	// These bound the time between two steps of a catch-up.
	minTakeoverDelay = 2 * time.Second
	maxTakeoverDelay = time.Minute
	// After maxStepCount steps, the rank limit exceeds the size of any roster.
	maxStepCount = 20
)

// Takeover is the schedule of one agent's catch-up of one server. Its zero value selects only the agent's own partitions.
type Takeover struct {
	longestPass time.Duration
	waitedTime  time.Duration
}

// RecordPass records the duration of a pass. The other agents have shares of similar size, and get that long again.
func (t *Takeover) RecordPass(duration time.Duration) { t.longestPass = max(t.longestPass, duration) }

// RecordWait records time that the agent has left to the others.
func (t *Takeover) RecordWait(duration time.Duration) { t.waitedTime += duration }

// GetRankLimit returns how many agents should by now work on each unfinished partition.
func (t *Takeover) GetRankLimit() int {
	delay := min(max(t.longestPass, minTakeoverDelay), maxTakeoverDelay)
	return 1 << min(t.waitedTime/delay, maxStepCount)
}

// GetAdvanceDelay returns how long this agent leaves an advance of the terms of partition to the agents before it.
// Concurrent advances are safe, but each costs every member an fsync.
func (r Roster) GetAdvanceDelay(partition uint32) (delay time.Duration) {
	for rankLimit := 1; !r.IsAmongFirst(rankLimit, partition); rankLimit *= 2 {
		delay += minTakeoverDelay
	}
	return delay
}

// GetSweepRankLimit returns how many agents compare each partition in the anti-entropy sweep with the given number:
// two in every second sweep, four in every fourth, and so on. The mean grows with the logarithm of the agent count.
func GetSweepRankLimit(sweepNumber uint64) int {
	return 1 << min(bits.TrailingZeros64(sweepNumber), maxStepCount)
}
