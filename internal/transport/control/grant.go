package control

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/datagram"
)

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
