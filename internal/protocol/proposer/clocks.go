package proposer

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file derives times and orders from the members' clocks, because a client's wall clock may be wrong
// (docs/conditional-writes.md, "Clocks").

// maxComparableDistance separates the monotonic readings of one run of a server from those of another run or server.
const maxComparableDistance = 10 * time.Minute

// voteOnTime returns the median of the members' wall clocks. ownTime selects between two middle ones.
// It also stands in for members of an earlier release, which send none, so that liars are never the majority.
func voteOnTime(readings []wire.Clocks, ownTime time.Time) time.Time {
	times := make([]int64, 0, len(readings)+1)
	for _, reading := range readings {
		if reading != (wire.Clocks{}) {
			times = append(times, int64(reading.UnixMicro))
		}
	}
	for len(times) <= len(readings)/2 || len(times)%2 == 0 {
		times = append(times, ownTime.UnixMicro())
	}
	slices.Sort(times)
	return time.UnixMicro(times[len(times)/2])
}

// callStart is what a call's first Prepare has shown of the members' clocks.
type callStart struct {
	readings   []wire.Clocks
	votedTime  time.Time
	receivedAt time.Time // on the call's own clock
}

func (c *call) recordClocks(prepared *register.PrepareResult) {
	readings, now := prepared.Clocks, c.env.Now()
	c.votedTime = voteOnTime(readings, now)
	c.held = heldVote{prepared.Base.Version, prepared.HeldSerial}
	c.absentSerial = max(c.absentSerial, prepared.AbsentSerial)
	if c.start.receivedAt.IsZero() {
		c.start = callStart{readings, c.votedTime, now}
	}
}

// lifetime bounds a call on each member's monotonic clock.
type lifetime struct {
	// startMicros has a reading of each member from after the call began, or 0.
	startMicros []uint64
	// minDuration is a time for which the call has certainly gone on after those readings.
	minDuration time.Duration
}

func (c *call) measureLifetime() (measured lifetime) {
	for _, reading := range c.start.readings {
		measured.startMicros = append(measured.startMicros, reading.MonotonicMicro)
	}
	measured.minDuration = max(c.env.Now().Sub(c.start.receivedAt), 0) / 2 // The clocks' rates may differ.
	return measured
}

// mayPrecede reports whether vouchCount members, and so a correct one, show that l began before other ended.
func (l lifetime) mayPrecede(other lifetime, vouchCount int) bool {
	voteCount := 0
	for member := range min(len(l.startMicros), len(other.startMicros)) {
		start, otherStart := l.startMicros[member], other.startMicros[member]
		distance := int64(otherStart-start) + other.minDuration.Microseconds()
		isComparable := start != 0 && otherStart != 0 && distance < maxComparableDistance.Microseconds()
		if isComparable && distance > 0 {
			voteCount++
		}
	}
	return voteCount >= vouchCount
}

// orderPatches returns an order in which no patch follows one that began after its caller had given up.
// It omits the patches for which the readings prove no position. Those wait for the next batch.
func orderPatches(members []batchMember, vouchCount int) (ordered []batchMember) {
	for _, next := range members {
		index := 0
		for index < len(ordered) && ordered[index].lifetime.mayPrecede(next.lifetime, vouchCount) {
			index++
		}
		mustPrecedeNext := func(later batchMember) bool { return !next.lifetime.mayPrecede(later.lifetime, vouchCount) }
		if !slices.ContainsFunc(ordered[index:], mustPrecedeNext) {
			ordered = slices.Insert(ordered, index, next)
		}
	}
	return ordered
}

// findOwnIndex returns the first position among members at which the call may apply its own patch.
// Any patch may precede that one, because the call has not ended.
func (c *call) findOwnIndex(members []batchMember) int {
	own, index := c.measureLifetime(), len(members)
	for index > 0 && own.mayPrecede(members[index-1].lifetime, c.vouchCount) {
		index--
	}
	return index
}
