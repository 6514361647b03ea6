package wire

import "time"

// Clocks is one reading of a server's clocks.
type Clocks struct {
	UnixMicro uint64
	// MonotonicMicro begins at a random number at each start. Two readings are therefore
	// close only if they are from one run of one server.
	// It includes the forward steps of the wall clock, so it may overestimate an interval.
	MonotonicMicro uint64
	// Uptime serves only clients of release 0.7.0, which expire request IDs by it.
	Uptime Uptime
}

// Uptime is the duration of one run of a server. It ignores the wall clock, so it never overestimates an interval.
// It has the run's ID, which is drawn at each start and is not 0, above the milliseconds.
type Uptime uint64

const (
	uptimeMillisecondBits = 40
	maxUptimeMilliseconds = 1<<uptimeMillisecondBits - 1
)

// NewUptime limits duration to the range from 0 to 34 years.
func NewUptime(runID uint16, duration time.Duration) Uptime {
	return Uptime(runID)<<uptimeMillisecondBits | Uptime(min(max(duration.Milliseconds(), 0), maxUptimeMilliseconds))
}

func (k Kind) mayAskClocks() bool { return k.StartsWrite() || k == KindReadJournal }
