package clock

import "golang.org/x/sys/unix"

// On macOS, CLOCK_MONOTONIC includes suspend.
const clockID = unix.CLOCK_MONOTONIC
