package records

import (
	"context"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
)

// This file has the writes of bulk commands with a WriteRequest.Guard.

// UpdateWithGuard is Update with a guard. Unlike change, guard also runs before a proposal is repeated in a later ballot.
func (s *Store) UpdateWithGuard(
	ctx context.Context, key string, change func(Record) (envelope.Plaintext, error), guard func() error,
) (Record, error) {
	return s.Write(ctx, WriteRequest{Key: key, Change: Update{change}, IsBulk: true, Guard: guard})
}

// ReplaceWithGuard is Replace with a WriteRequest.Actor and a guard.
func (s *Store) ReplaceWithGuard(
	ctx context.Context, actor string, base wire.Version, plaintext envelope.Plaintext, guard func() error,
) (wire.Version, error) {
	request := newReplacement(base, plaintext)
	request.Actor = actor
	request.Guard = guard
	return s.replaceVersion(ctx, request)
}
