// Package threadsleep lets the loops of a busy server wait with one context switch.
//
// A goroutine that waits for a timer or a socket leaves its processor idle. Its return then wakes a second thread,
// which searches for work, and its next system call wakes the runtime's monitor, which polls every 20 µs for a while.
// A goroutine that waits in a system call keeps its processor, so neither happens. See journal/server-speed.md.
package threadsleep

import (
	"runtime"
	"time"
)

// MaxDuration is the longest wait that keeps the processor. The monitor takes that from a goroutine
// which has not yielded for 10 ms, and then resumes its polling.
const MaxDuration = 5 * time.Millisecond

// yieldInterval leaves a margin of 1 ms.
const yieldInterval = 9 * time.Millisecond

// Sleeper belongs to one goroutine. Its zero value is ready to use.
type Sleeper struct{ yieldedAt time.Time }

// Sleep blocks the goroutine's thread for duration, which should not exceed MaxDuration. It may return early.
func (s *Sleeper) Sleep(duration time.Duration) {
	s.YieldBefore(duration)
	if duration > 0 {
		sleepInKernel(duration)
	}
}

// YieldBefore lets other goroutines run, if this one would otherwise keep its processor too long after duration more.
func (s *Sleeper) YieldBefore(duration time.Duration) {
	if now := time.Now(); now.Sub(s.yieldedAt)+duration >= yieldInterval {
		s.yieldedAt = now
		runtime.Gosched()
	}
}
