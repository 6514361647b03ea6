package wire

import (
	"crypto/ed25519"
	"encoding/binary"
	"math"
)

// An erasure is a version without a value whose other fields hold the administrator's signature (docs/erasure.md).
// Every page, listing and log entry that names it therefore proves it. See cluster.Map.ProvesErasure.
//
// No writer reaches these numbers, so an erasure is above every version of its record, and so is its ETag.
const (
	erasureTerm     = math.MaxUint64
	erasureCounter  = math.MaxUint64
	erasureSequence = math.MaxUint64 - 1 // MaxVersion is no erasure
)

// ErasureETag is the ETag of every erasure. It has no signature.
var ErasureETag = Version{Counter: erasureCounter, UnixNano: math.MaxInt64, Sequence: erasureSequence}

// ErasureSignature is the administrator's signature of a cluster's ID and a record's ID.
type ErasureSignature [ed25519.SignatureSize]byte

// NewErasure returns the version that holds signature.
func NewErasure(signature ErasureSignature) Version {
	return Version{
		Counter:  erasureCounter,
		Sequence: erasureSequence,
		Digest:   [32]byte(signature[:32]),
		UnixNano: int64(binary.BigEndian.Uint64(signature[32:])),
		Origin:   binary.BigEndian.Uint64(signature[40:]),
		RecordBallot: RecordBallot{
			Term:  erasureTerm,
			Round: binary.BigEndian.Uint64(signature[48:]),
			Nonce: binary.BigEndian.Uint64(signature[56:]),
		},
	}
}

// GetErasureSignature is the inverse of NewErasure. It does not verify the signature.
func (v *Version) GetErasureSignature() (signature ErasureSignature) {
	copy(signature[:], v.Digest[:])
	binary.BigEndian.PutUint64(signature[32:], uint64(v.UnixNano))
	binary.BigEndian.PutUint64(signature[40:], v.Origin)
	binary.BigEndian.PutUint64(signature[48:], v.RecordBallot.Round)
	binary.BigEndian.PutUint64(signature[56:], v.RecordBallot.Nonce)
	return signature
}

// IsErasure reports whether v has the form of an erasure, or is ErasureETag. It does not verify the signature.
func (v Version) IsErasure() bool {
	return v.Counter == erasureCounter && v.Sequence == erasureSequence
}
