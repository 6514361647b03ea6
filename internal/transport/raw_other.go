//go:build !linux

package transport

import (
	"errors"
	"net"
	"time"
)

// rawSocket exists only on Linux. Elsewhere, connections use net.Conn's blocking calls.
type rawSocket struct{}

func newRawSocket(net.Conn) *rawSocket { return nil }

func (*rawSocket) getInputAge() time.Duration { return 0 }

func (*rawSocket) tryWrite([]byte) (int, error) { return 0, errors.ErrUnsupported }

func (*rawSocket) read(*connection) error { return errors.ErrUnsupported }
