package rpc

import "time"

const (
	// driftDivisor allows the two clocks' rates to differ by 500 parts per million.
	driftDivisor = 2000
	// maxEstimateAge limits how long an estimate stays too high after the server's clock has stood still.
	maxEstimateAge = 2 * time.Minute
)

// ServerClock lets a Link express deadlines on its server's clock. The zero value has no estimate.
//
// A timestamp is old when it arrives, so the one with the highest offset had the shortest delay, and is kept.
// The estimate is then behind by the time that a reply needs, which is what a deadline has to allow for.
// If it is too low, the server drops requests and sends a new timestamp. If it is too high, the server
// executes requests that have expired. A server that lies about its clock thus affects only itself.
type ServerClock struct {
	offset      time.Duration // the server's clock minus the client's
	estimatedAt time.Duration
}

// AddTimestamp takes a value of the server's clock that arrived at now.
func (s *ServerClock) AddTimestamp(now, serverTime time.Duration) {
	age := now - s.estimatedAt
	if offset := serverTime - now; s.estimatedAt == 0 || age > maxEstimateAge || offset >= s.offset-age/driftDivisor {
		s.offset, s.estimatedAt = offset, now
	}
}

// ConvertDeadline returns the value for wire.Request.Deadline, which is 0 if there is no estimate.
func (s *ServerClock) ConvertDeadline(deadline time.Duration) time.Duration {
	if s.estimatedAt == 0 {
		return 0
	}
	return deadline + s.offset + (deadline-s.estimatedAt)/driftDivisor
}
