package wire

import (
	"bytes"
	"encoding/hex"
)

// RecordID is the truncated HMAC of a record's key. Servers never see the key.
type RecordID [16]byte

// Compare orders record IDs bytewise, which also orders them by partition.
func (r RecordID) Compare(other RecordID) int { return bytes.Compare(r[:], other[:]) }

func (r RecordID) String() string { return hex.EncodeToString(r[:]) }

// MapID names a cluster map by its epoch and the first 8 bytes of its SHA-256.
// The administrator's signature authenticates a map; Hash only detects two maps in one epoch.
type MapID struct {
	Epoch uint64
	Hash  uint64
}
