package threadsleep

import (
	"time"

	"golang.org/x/sys/unix"
)

func sleepInKernel(duration time.Duration) {
	timespec := unix.NsecToTimespec(int64(duration))
	_ = unix.Nanosleep(&timespec, nil) // A signal only shortens the sleep.
}
