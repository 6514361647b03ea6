// Package control encodes the frames that the ends of the transport exchange about the transport itself.
package control

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/datagram"
)

// The body of a control frame starts with one of these bytes, none of which is a wire.Kind.
// The functions of this package define their fields.
const (
	// On TLS connections:
	KindClock = 0xfe // the server's time, from which the client computes wire.Request.Deadline
	KindIdle  = 0xfd // the server closes the connection as idle
	KindGrant = 0xfc // the client asks for a cookie, or the server issues one

	// In datagrams:
	KindProbe    = 0xfb // padding; the server answers with a datagram of the same size
	KindRetry    = 0xfa // the message had a wrong time, or came from another address than its cookie's
	KindDelay    = 0xf9 // admission control delays a request
	KindOversize = 0xf8 // a reply does not fit, so the client repeats the request over TLS

	// On both, and only in answer to a request that has a priority:
	KindBusy = 0xf7 // the server sheds a request
	// MinKind is the lowest of these.
	MinKind = KindBusy
)

// AppendFrame appends a control frame to output.
func AppendFrame(output []byte, kind byte, fields []byte) []byte {
	return append(append(binary.BigEndian.AppendUint32(output, uint32(1+len(fields))), kind), fields...)
}

// AppendNumberFrame appends a control frame whose only field is number.
func AppendNumberFrame(output []byte, kind byte, number uint64) []byte {
	return AppendFrame(output, kind, binary.BigEndian.AppendUint64(make([]byte, 0, 8), number))
}

// ParseNumberFrame is the inverse of AppendNumberFrame.
func ParseNumberFrame(body []byte, kind byte) (number uint64, isMatch bool) {
	if len(body) != 1+8 || body[0] != kind {
		return 0, false
	}
	return binary.BigEndian.Uint64(body[1:]), true
}

// AppendBusyFrame appends the refusal of the request with the given ID.
func AppendBusyFrame(output []byte, id uint64, cutoff wire.Priority) []byte {
	return AppendFrame(output, KindBusy, append(binary.BigEndian.AppendUint64(make([]byte, 0, 9), id), byte(cutoff)))
}

// ParseBusyFrame is the inverse of AppendBusyFrame.
func ParseBusyFrame(body []byte) (id uint64, cutoff wire.Priority, isMatch bool) {
	if len(body) != 1+8+1 || body[0] != KindBusy {
		return 0, 0, false
	}
	return binary.BigEndian.Uint64(body[1:]), wire.Priority(body[9]), true
}

// NewProbeFrame returns a probe of frameBytes, including its header.
func NewProbeFrame(frameBytes int) []byte {
	return AppendFrame(nil, KindProbe, make([]byte, frameBytes-wire.HeaderBytes-1))
}

// VisitFrames passes the body of each frame in a message's payload to visit, until an error occurs.
func VisitFrames(payload []byte, visit func(body []byte) error) error {
	for len(payload) > 0 {
		body, frameBytes, err := wire.SplitFrame(payload)
		if err != nil {
			return err
		}
		if body == nil {
			return fmt.Errorf("%w: the message ends %d bytes into a frame", wire.ErrMalformed, len(payload))
		}
		if err := visit(body); err != nil {
			return err
		}
		payload = payload[frameBytes:]
	}
	return nil
}

// Grant is the content of a server's grant frame.
type Grant struct {
	// Context selects the keys that both ends export from their TLS session.
	Context [16]byte
	// ServerTime is the server's wall clock, as a duration since the Unix epoch. The cookie expires Lifetime after it.
	ServerTime, Lifetime time.Duration
	Cookie               []byte
}

// AppendGrantFrame appends the frame that issues grant.
func AppendGrantFrame(output []byte, grant *Grant) []byte {
	fields := binary.BigEndian.AppendUint64(grant.Context[:], uint64(grant.ServerTime))
	fields = binary.BigEndian.AppendUint64(fields, uint64(grant.Lifetime))
	return AppendFrame(output, KindGrant, append(fields, grant.Cookie...))
}

// ParseGrant decodes the fields of a grant frame, which follow its kind. The result does not alias them.
func ParseGrant(fields []byte) (grant Grant, err error) {
	const contextBytes, fixedBytes = len(grant.Context), len(grant.Context) + 8 + 8
	if size := len(fields) - fixedBytes; size <= 0 || size > datagram.MaxCookieBytes {
		return Grant{}, fmt.Errorf("%w: cookie has %d bytes, expected 1 to %d", wire.ErrMalformed, size, datagram.MaxCookieBytes)
	}
	copy(grant.Context[:], fields)
	grant.ServerTime = time.Duration(binary.BigEndian.Uint64(fields[contextBytes:]))
	grant.Lifetime = time.Duration(binary.BigEndian.Uint64(fields[contextBytes+8:]))
	grant.Cookie = bytes.Clone(fields[fixedBytes:])
	return grant, nil
}
