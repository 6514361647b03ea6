package cluster

import (
	"crypto/ed25519"
	"errors"

	"pickett.example/maskstore/internal/protocol/wire"
)

// erasureHeader separates erasures from the other documents that the authority signs.
const erasureHeader = "maskstore-erasure/1\n"

// ErrErasureNeedsUpgrade means that the cluster may have programs that know no signed erasure.
var ErrErasureNeedsUpgrade = errors.New(
	`an erasure needs release 0.8.0 on every host; upgrade them, and run "maskstore cluster finish-upgrade"`)

func (m *Map) encodeErasure(record wire.RecordID) []byte {
	return append(append([]byte(erasureHeader), record[:]...), m.ClusterID...)
}

// SignErasure returns the version that erases record in this cluster for good. Every call returns the same one.
func (m *Map) SignErasure(record wire.RecordID, authorityKey ed25519.PrivateKey) (wire.Version, error) {
	if !m.RequiresRelease8() {
		return wire.Version{}, ErrErasureNeedsUpgrade
	}
	if !m.publicKey.Equal(authorityKey.Public()) {
		return wire.Version{}, errors.New("the authority key is not the one that has signed the cluster map")
	}
	return wire.NewErasure(wire.ErasureSignature(ed25519.Sign(authorityKey, m.encodeErasure(record)))), nil
}

// ProvesErasure reports whether version is the result of SignErasure for record.
func (m *Map) ProvesErasure(record wire.RecordID, version wire.Version) bool {
	if !version.IsErasure() {
		return false
	}
	signature := version.GetErasureSignature()
	return version == wire.NewErasure(signature) && ed25519.Verify(m.publicKey, m.encodeErasure(record), signature[:])
}
