package network

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// receiveWindowBytes is how much of a server's output the client's kernel accepts ahead of the bottleneck.
const receiveWindowBytes = 3 * packetPayloadBytes

// limitReceiveWindow leaves the replies that wait for the bottleneck in the server's own socket, as a slow link does.
func limitReceiveWindow(_, _ string, conn syscall.RawConn) error {
	var optionErr error
	err := conn.Control(func(descriptor uintptr) {
		optionErr = errors.Join(
			unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, receiveWindowBytes),
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, packetPayloadBytes),
		)
	})
	return errors.Join(err, optionErr)
}
