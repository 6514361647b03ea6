//go:build linux || darwin

package clock

import (
	"testing"
	"time"
)

func TestSuspendIsCounted(t *testing.T) {
	before := Now()
	// This is the calibration of a process that has been suspended for an hour since it was made.
	outdated := *current.Load()
	outdated.wallOffset, outdated.systemOffset = outdated.wallOffset-time.Hour, outdated.systemOffset-time.Hour
	current.Store(&outdated)
	if after := Now(); after < before-time.Minute {
		t.Errorf("Now is %v behind the system clock", before-after)
	}
}

func TestWallClockStepIsIgnored(t *testing.T) {
	before := Now()
	outdated := *current.Load()
	outdated.wallOffset += time.Hour
	current.Store(&outdated)
	if elapsed := Now() - before; elapsed < 0 || elapsed > time.Minute {
		t.Errorf("Now advanced by %v", elapsed)
	}
}
