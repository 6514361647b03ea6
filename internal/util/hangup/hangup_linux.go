package hangup

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// HasPeerClosed asks the kernel whether a socket's peer has stopped sending, or a pipe has lost its reader.
func HasPeerClosed(connection syscall.Conn) bool {
	raw, err := connection.SyscallConn()
	if err != nil {
		return true
	}
	events := []unix.PollFd{{Events: unix.POLLRDHUP}}
	err = raw.Control(func(descriptor uintptr) {
		events[0].Fd = int32(descriptor)
		for {
			if _, err := unix.Poll(events, 0); !errors.Is(err, unix.EINTR) {
				return
			}
		}
	})
	return err != nil || events[0].Revents != 0
}
