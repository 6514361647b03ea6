//go:build linux || darwin

package clock

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

func readSystemUptime() time.Duration {
	var uptime unix.Timespec
	if err := unix.ClockGettime(clockID, &uptime); err != nil {
		panic(fmt.Sprintf("clock_gettime(%d): %v", clockID, err))
	}
	return time.Duration(uptime.Nano())
}
