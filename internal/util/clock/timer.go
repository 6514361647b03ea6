package clock

import "time"

// Clock supplies time and timers to code that also runs in the simulator.
type Clock interface {
	// Now returns the time since an arbitrary origin. It is positive and never decreases.
	Now() time.Duration
	// AfterFunc calls callback once after delay, and never from inside AfterFunc or Timer.Reset.
	AfterFunc(delay time.Duration, callback func()) Timer
}

// Timer has the semantics of a time.Timer that time.AfterFunc returned.
type Timer interface {
	Reset(delay time.Duration) (wasActive bool)
	Stop() (wasActive bool)
}

// System is the Clock of a real process. Each callback runs on its own goroutine.
type System struct{}

// Now implements Clock.
func (System) Now() time.Duration { return Now() }

// AfterFunc implements Clock.
func (System) AfterFunc(delay time.Duration, callback func()) Timer {
	return time.AfterFunc(delay, callback)
}
