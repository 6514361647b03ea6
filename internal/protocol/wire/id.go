package wire

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
)

// RecordID is the truncated HMAC of a record's key. Servers never see the key.
type RecordID [16]byte

// reservedMarker is in bytes 4 to 11 of a reserved ID. The first 4 bytes select its partition.
const reservedMarker = "reserved"

// Reserve returns the variant of r that clients may only read.
func (r RecordID) Reserve() RecordID {
	copy(r[4:], reservedMarker)
	return r
}

// IsReserved reports whether r is a result of Reserve.
func (r RecordID) IsReserved() bool { return string(r[4:12]) == reservedMarker }

// Compare orders record IDs bytewise, which also orders them by partition.
func (r RecordID) Compare(other RecordID) int {
	a, b := binary.BigEndian.Uint64(r[:]), binary.BigEndian.Uint64(other[:])
	if a == b {
		a, b = binary.BigEndian.Uint64(r[8:]), binary.BigEndian.Uint64(other[8:])
	}
	return cmp.Compare(a, b)
}

func (r RecordID) String() string { return hex.EncodeToString(r[:]) }

// MarshalText returns the result of String.
func (r RecordID) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText parses the result of String.
func (r *RecordID) UnmarshalText(text []byte) error {
	decoded, err := hex.DecodeString(string(text))
	if err != nil || len(decoded) != len(r) {
		return fmt.Errorf("record ID is %q, expected %d hexadecimal digits", text, 2*len(r))
	}
	*r = RecordID(decoded)
	return nil
}

// RelatedIDCount consecutive, aligned IDs include a record's and those of its auxiliary registers.
// IDs are hashes, so they include no second record.
const RelatedIDCount = 16

// GetFirstRelatedID returns the lowest of the RelatedIDCount IDs that include r.
func (r RecordID) GetFirstRelatedID() RecordID {
	r[len(r)-1] &^= RelatedIDCount - 1
	return r
}

// MapID names a cluster map by its epoch and the first 8 bytes of its SHA-256.
// The administrator's signature authenticates a map; Hash only detects two maps in one epoch.
type MapID struct {
	Epoch uint64
	Hash  uint64
}
