package timer

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// timerFile is a timerfd that is registered with the runtime's poller.
type timerFile struct {
	*os.File
	descriptor int
}

var idleTimerFiles sync.Pool

// sleep waits on a timerfd, which wakes an idle process on time, and on a read deadline,
// which a busy process notices first.
func sleep(duration time.Duration) error {
	file, _ := idleTimerFiles.Get().(*timerFile)
	if file == nil {
		descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			return err
		}
		file = &timerFile{File: os.NewFile(uintptr(descriptor), "timerfd"), descriptor: descriptor}
	}
	defer idleTimerFiles.Put(file)
	if err := file.SetReadDeadline(time.Now().Add(duration)); err != nil {
		return err
	}
	if err := unix.TimerfdSettime(file.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}, nil); err != nil {
		return err
	}
	var expirationCount [8]byte
	_, err := file.Read(expirationCount[:])
	return err
}
