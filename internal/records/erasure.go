package records

import (
	"context"
	"crypto/ed25519"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// IsErased reports whether the administrator has erased the record for good. It then reads as deleted.
func (r Record) IsErased() bool { return r.Version.IsErasure() }

// Erase signs the erasure of the record with key, and stores it on a write quorum. After an error, call it again.
func (s *Store) Erase(ctx context.Context, key string, authorityKey ed25519.PrivateKey) (wire.Version, error) {
	id := s.keyring.GetRecordID(key)
	erasure, err := s.coordinator.Map().SignErasure(id, authorityKey)
	if err != nil {
		return wire.Version{}, err
	}
	result, err := s.coordinator.Read(ctx, id, register.ReadOptions{Erasure: &erasure})
	return result.Version.ETag(), err
}
