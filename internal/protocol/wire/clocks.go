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
// Its low UptimeBits have the run's ID and the milliseconds.
type Uptime uint64

const (
	// UptimeBits is the size of a result of NewUptime.
	UptimeBits            = 16 + uptimeMillisecondBits
	uptimeMillisecondBits = 40
	maxUptimeMilliseconds = 1<<uptimeMillisecondBits - 1
)

// NewUptime limits duration to the range from 0 to 34 years.
func NewUptime(runID uint16, duration time.Duration) Uptime {
	return Uptime(runID)<<uptimeMillisecondBits | Uptime(min(max(duration.Milliseconds(), 0), maxUptimeMilliseconds))
}

// RunID is drawn at each start of the server. It is 0 if the server has reported no uptime.
func (u Uptime) RunID() uint16 { return uint16(u >> uptimeMillisecondBits) }

// Duration is the time since that start.
func (u Uptime) Duration() time.Duration {
	return time.Duration(u&maxUptimeMilliseconds) * time.Millisecond
}

func (k Kind) mayAskClocks() bool { return k.StartsWrite() || k == KindReadJournal }
