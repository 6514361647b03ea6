package records

import (
	"context"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
)

// CheckValueKey returns the error that every write has while the keyring lacks the cluster's active value key.
func (s *Store) CheckValueKey(ctx context.Context) error {
	_, err := s.sealValue(ctx, wire.RecordID{}, wire.Version{}, envelope.Plaintext{})
	return err
}
