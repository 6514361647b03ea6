package clock

import (
	"time"

	"golang.org/x/sys/windows"
)

// uptimeAtOrigin gives all processes of one boot the same origin.
var uptimeAtOrigin = windows.DurationSinceBoot()

// On Windows, the time package reads the interrupt time, which includes suspend.
func readSystemUptime() time.Duration { return time.Since(origin) + uptimeAtOrigin + time.Hour }
