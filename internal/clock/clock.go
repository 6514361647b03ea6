// Package clock provides the time source for timeouts that safety depends on.
package clock

import "time"

// Now returns the time since an arbitrary origin. It is positive, never decreases, and
// advances while the machine is suspended, which the time package's monotonic clock
// does not on Linux and macOS.
func Now() time.Duration { return readSystemClock() }
