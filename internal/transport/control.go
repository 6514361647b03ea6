package transport

import (
	"encoding/binary"
	"fmt"

	"pickett.example/maskstore/internal/protocol/wire"
)

// The body of a control frame starts with one of these bytes, none of which is a wire.Kind.
// docs/wire-protocol.md and docs/datagrams.md list their fields.
const (
	// On TLS connections:
	clockKind = 0xfe // the server's time, from which the client computes wire.Request.Deadline
	idleKind  = 0xfd // the server closes the connection as idle
	grantKind = 0xfc // the client asks for a cookie, or the server issues one

	// In datagrams:
	probeKind    = 0xfb // padding; the server answers with a datagram of the same size
	retryKind    = 0xfa // the message had a wrong time, or came from another address than its cookie's
	delayKind    = 0xf9 // admission control delays a request
	oversizeKind = 0xf8 // a reply does not fit, so the client repeats the request over TLS
)

func appendControlFrame(output []byte, kind byte, fields []byte) []byte {
	return append(append(binary.BigEndian.AppendUint32(output, uint32(1+len(fields))), kind), fields...)
}

// appendNumberFrame appends a control frame whose only field is number.
func appendNumberFrame(output []byte, kind byte, number uint64) []byte {
	return appendControlFrame(output, kind, binary.BigEndian.AppendUint64(make([]byte, 0, 8), number))
}

// parseNumberFrame is the inverse of appendNumberFrame.
func parseNumberFrame(body []byte, kind byte) (number uint64, isMatch bool) {
	if len(body) != 1+8 || body[0] != kind {
		return 0, false
	}
	return binary.BigEndian.Uint64(body[1:]), true
}

func newProbeFrame(frameBytes int) []byte {
	return appendControlFrame(nil, probeKind, make([]byte, frameBytes-wire.HeaderBytes-1))
}

// visitFrames passes the body of each frame in a message's payload to visit, until an error occurs.
func visitFrames(payload []byte, visit func(body []byte) error) error {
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
