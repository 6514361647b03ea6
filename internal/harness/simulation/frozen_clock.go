package simulation

import (
	"time"
	"unsafe"
)

// getFrozenTime returns what time.Now does if the wall clock stands still. On a slow path the monotonic clock
// advances, as a real one does. Elsewhere it stands still too, which stands for a clock too coarse for any step.
func (h *host) getFrozenTime() time.Time {
	if h.sim.maxRoundTrip == 0 && h.sim.bottleneck.timePerByte == 0 {
		return time.Unix(0, 1)
	}
	return newFrozenTime(h.Now())
}

// newFrozenTime returns time.Unix(0, 1) with a monotonic reading, for which package time has no constructor.
func newFrozenTime(monotonic time.Duration) time.Time {
	const hasMonotonic, secondsFrom1885To1970, nanosecondBits = 1 << 63, 2682288000, 30
	fields := struct {
		wall      uint64
		monotonic time.Duration
		location  *time.Location
	}{wall: hasMonotonic | secondsFrom1885To1970<<nanosecondBits | 1, monotonic: monotonic}
	return *(*time.Time)(unsafe.Pointer(&fields))
}
