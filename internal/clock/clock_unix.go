//go:build linux || darwin

package clock

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// maxDrift is the change in the difference between the wall and monotonic clocks that causes a calibration.
const maxDrift = time.Millisecond

// calibration relates the time package's clocks, which need no system call, to the system clock.
// A suspend advances the wall clock and not the monotonic one, so their difference reveals it.
type calibration struct {
	wallOffset   time.Duration // the wall clock minus the monotonic clock
	systemOffset time.Duration // the system clock minus the monotonic clock; never decreases
}

var (
	origin           = time.Now()
	current          atomic.Pointer[calibration]
	calibrationMutex sync.Mutex
)

func readSystemClock() time.Duration {
	now := time.Now()
	monotonic := now.Sub(origin)
	wallOffset := time.Duration(now.UnixNano()) - monotonic
	c := current.Load()
	if c == nil || (wallOffset-c.wallOffset).Abs() > maxDrift {
		c = calibrate(wallOffset)
	}
	return monotonic + c.systemOffset
}

func calibrate(wallOffset time.Duration) *calibration {
	calibrationMutex.Lock()
	defer calibrationMutex.Unlock()
	var system unix.Timespec
	if err := unix.ClockGettime(clockID, &system); err != nil {
		panic(fmt.Sprintf("clock_gettime(%d): %v", clockID, err))
	}
	next := &calibration{wallOffset: wallOffset, systemOffset: time.Duration(system.Nano()) - time.Since(origin)}
	if previous := current.Load(); previous != nil {
		next.systemOffset = max(next.systemOffset, previous.systemOffset)
	}
	current.Store(next)
	return next
}
