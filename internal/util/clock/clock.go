// Package clock provides the time sources for intervals that safety depends on.
//
// The time package's monotonic clock stands still during a suspend on Linux and macOS, and every
// monotonic clock can stand still while a virtual machine is paused. The only trace of such a pause
// is a forward step of the wall clock, which may also be the correction of a wrong clock. So there
// are two sources: Now may overestimate an interval, and GetUptime may underestimate it.
package clock

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxDrift is the change in the difference between the wall and monotonic clocks that causes a calibration.
	maxDrift = time.Millisecond
	// maxSamplingTime bounds the time between a calibration's readings. A preemption between them would look like a step.
	maxSamplingTime = maxDrift / 4
	// maxSampleCount ends a calibration on a machine that cannot read its clocks within maxSamplingTime.
	maxSampleCount = 16
)

var (
	origin       = time.Now()
	processClock = clock{readUptime: readSystemUptime, readTime: func() (monotonic, wall time.Duration) {
		now := time.Now()
		return now.Sub(origin), time.Duration(now.UnixNano())
	}}
)

// Now returns GetUptime plus all forward steps of the wall clock since the first call.
// Use it for anything that must expire in time, such as an acknowledgement.
func Now() time.Duration {
	uptime, stepTotal := processClock.read()
	return uptime + stepTotal
}

// GetUptime returns the time since an arbitrary origin. It is positive, never decreases, includes
// suspend, and ignores the wall clock. Use it for a wait that must not end early.
func GetUptime() time.Duration {
	uptime, _ := processClock.read()
	return uptime
}

// Sleep waits for duration, not counting a suspend, and returns false if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}

// AddJitter returns between 0.75 and 1.25 times duration, as selected by the uniformly distributed number random.
func AddJitter(duration time.Duration, random uint64) time.Duration {
	return duration*3/4 + time.Duration(random%uint64(duration/2+1))
}

// clock derives both sources from readTime, which needs no system call. A suspend or a step
// changes the difference between its two results, and only then is readUptime called.
type clock struct {
	readTime   func() (monotonic, wall time.Duration)
	readUptime func() time.Duration

	mutex   sync.Mutex // serializes calibrations
	current atomic.Pointer[calibration]
}

type calibration struct {
	wallOffset   time.Duration // the wall clock minus the monotonic clock
	uptimeOffset time.Duration // the uptime minus the monotonic clock; never decreases
	stepTotal    time.Duration // the sum of the wall clock's advances beyond those of the uptime
}

func (c *clock) read() (uptime, stepTotal time.Duration) {
	monotonic, wall := c.readTime()
	current := c.current.Load()
	if current == nil || (wall-monotonic-current.wallOffset).Abs() > maxDrift {
		current = c.calibrate()
	}
	return monotonic + current.uptimeOffset, current.stepTotal
}

func (c *clock) calibrate() *calibration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var next calibration
	for range maxSampleCount {
		startedAt, _ := c.readTime()
		uptime := c.readUptime()
		monotonic, wall := c.readTime()
		next = calibration{wallOffset: wall - monotonic, uptimeOffset: uptime - monotonic}
		if endedAt, _ := c.readTime(); endedAt-startedAt <= maxSamplingTime {
			break
		}
	}
	if previous := c.current.Load(); previous != nil {
		next.uptimeOffset = max(next.uptimeOffset, previous.uptimeOffset)
		suspendTime := next.uptimeOffset - previous.uptimeOffset
		next.stepTotal = previous.stepTotal + max(0, next.wallOffset-previous.wallOffset-suspendTime)
	}
	c.current.Store(&next)
	return &next
}
