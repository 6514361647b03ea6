package wire

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
)

// RecordID is the truncated HMAC of a record's key. Servers never see the key.
type RecordID [16]byte

// Compare orders record IDs bytewise, which also orders them by partition.
func (r RecordID) Compare(other RecordID) int { return bytes.Compare(r[:], other[:]) }

func (r RecordID) String() string { return hex.EncodeToString(r[:]) }

// Version identifies one write. The zero Version means "no record".
type Version struct {
	Counter  uint64
	UnixNano int64    // the writer's clock; it only breaks ties
	Digest   [32]byte // SHA-256 of the stored bytes, so equal versions mean equal values
}

// Compare orders versions by Counter, UnixNano and Digest. UnixNano is compared
// as an unsigned number, so that no version is below the zero Version.
func (v Version) Compare(other Version) int {
	if v.Counter != other.Counter {
		return cmp.Compare(v.Counter, other.Counter)
	}
	if v.UnixNano != other.UnixNano {
		return cmp.Compare(uint64(v.UnixNano), uint64(other.UnixNano))
	}
	return bytes.Compare(v.Digest[:], other.Digest[:])
}

// Less reports whether v is below other.
func (v Version) Less(other Version) bool { return v.Compare(other) < 0 }

// IsZero reports whether v means "no record".
func (v Version) IsZero() bool { return v == Version{} }

// String returns the counter, the time and the first 8 bytes of the digest.
func (v Version) String() string {
	return fmt.Sprintf("%d-%d-%x", v.Counter, v.UnixNano, v.Digest[:8])
}

// MapID names a cluster map by its epoch and the first 8 bytes of its SHA-256.
// The administrator's signature authenticates a map; Hash only detects two maps in one epoch.
type MapID struct {
	Epoch uint64
	Hash  uint64
}
