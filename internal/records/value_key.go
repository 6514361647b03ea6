package records

import (
	"context"

	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/protocol/wire"
)

// CheckValueKey returns the error that every write has while the keyring lacks the cluster's active value key.
func (s *Store) CheckValueKey() error {
	_, err := s.sealValue(context.Background(), wire.RecordID{}, wire.Version{}, envelope.Plaintext{})
	return err
}
