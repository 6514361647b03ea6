package maskstore

import (
	"encoding/binary"
	"fmt"

	"pickett.example/maskstore/internal/protocol/wire"
)

// Version identifies one write of a record. Its Compare method orders the writes of one record
// as they took effect, and equal versions mean equal values.
type Version = wire.Version

// ParseVersion returns the version whose String method returns text, for use as the expected
// version of PutIf or DeleteIf. The text omits most of the value's digest, so compare the result
// with another version by their strings. An error wraps ErrInvalidVersion.
func ParseVersion(text string) (Version, error) {
	var version Version
	// A blind write has no fourth field. The comparison below detects every other scanning error.
	_, _ = fmt.Sscanf(text, "%d-%d-%x-%d", &version.Counter, &version.UnixNano, &version.Origin, &version.Sequence)
	if version.Sequence == 0 {
		binary.BigEndian.PutUint64(version.Digest[:], version.Origin)
		version.Origin = 0
	}
	if version.String() != text {
		return Version{}, fmt.Errorf("%w: expected COUNTER-TIME-ORIGIN or COUNTER-TIME-ORIGIN-SEQUENCE, exactly as a read or write returned it", ErrInvalidVersion)
	}
	return version, nil
}
