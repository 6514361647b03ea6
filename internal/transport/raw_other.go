//go:build !linux

package transport

import (
	"errors"
	"net"
)

// rawSocket exists only on Linux. Elsewhere, connections use net.Conn's blocking calls.
type rawSocket struct{}

type messageHeader struct{}

func newRawSocket(net.Conn) *rawSocket { return nil }

func (*rawSocket) tryWrite([]byte) (int, error) { return 0, errors.ErrUnsupported }

func (*rawSocket) read(*connection) error { return errors.ErrUnsupported }
