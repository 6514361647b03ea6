package timer

import "time"

// MaxWallClockError bounds the error of ToWallClock in one process followed by FromWallClock in another,
// unless the wall clock is stepped between the two calls.
const MaxWallClockError = 4 * maxReadingGap

const maxReadingGap = 5 * time.Microsecond

// ToWallClock returns the wall clock's reading at the monotonic time of at, for another process on this machine.
func ToWallClock(at time.Time) time.Time {
	now := readBothClocks()
	return now.Round(0).Add(at.Sub(now))
}

// FromWallClock gives the result of ToWallClock a monotonic reading of this process.
func FromWallClock(at time.Time) time.Time {
	now := readBothClocks()
	return now.Add(at.Sub(now.Round(0)))
}

// readBothClocks returns a time whose two readings are at most maxReadingGap apart. The thread can be
// preempted between them, within time.Now.
func readBothClocks() time.Time {
	for {
		before, now := time.Now(), time.Now()
		if time.Since(before) <= maxReadingGap {
			return now
		}
	}
}
