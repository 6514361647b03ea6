//go:build linux || darwin

package clock

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

func readSystemClock() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(clockID, &now); err != nil {
		panic(fmt.Sprintf("clock_gettime(%d): %v", clockID, err))
	}
	return time.Duration(now.Nano())
}
