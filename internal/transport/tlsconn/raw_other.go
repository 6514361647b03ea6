//go:build !linux

package tlsconn

import (
	"errors"
	"net"
	"time"
)

// rawSocket exists only on Linux. Elsewhere, connections use net.Conn's blocking calls.
type rawSocket struct{}

func newRawSocket(net.Conn) *rawSocket { return nil }

// GetInputAge returns 0, which stands for an unknown age.
func (*Conn) GetInputAge() time.Duration { return 0 }

// GetRetransmissionState returns the zero value, because the kernel's state is unknown.
func (*Conn) GetRetransmissionState() RetransmissionState { return RetransmissionState{} }

func (*rawSocket) getUnacknowledgedBytes() int { return 0 }

func (*rawSocket) tryWrite([]byte) (int, error) { return 0, errors.ErrUnsupported }

func (*rawSocket) read(*Conn) error { return errors.ErrUnsupported }
