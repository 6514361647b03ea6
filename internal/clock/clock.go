// Package clock provides the time source for timeouts that safety depends on.
package clock

import (
	"context"
	"time"
)

// Now returns the time since an arbitrary origin. It is positive, never decreases, and
// advances while the machine is suspended, which the time package's monotonic clock
// does not on Linux and macOS.
func Now() time.Duration { return readSystemClock() }

// Sleep waits for duration, not counting a suspend, and returns false if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
