//go:build !linux

package udp

import (
	"net"
	"sync/atomic"
)

// rawSocket exists only on Linux.
type rawSocket struct{}

func newRawSocket(*net.UDPConn) *rawSocket { return nil }

func (*rawSocket) receive(*atomic.Bool, func([]byte, Path), func()) {}

func (*rawSocket) send(*Batch) {}

func newPacedSocket(*Socket) ServerSocket { return nil }
