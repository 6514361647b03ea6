package bulk

import (
	"context"

	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/protocol/wire"
)

// ReplaceAfterLostWrites equals Replace, because a memoryStore has no request IDs.
func (s *memoryStore) ReplaceAfterLostWrites(ctx context.Context, base wire.Version, plaintext envelope.Plaintext) (wire.Version, error) {
	return s.Replace(ctx, base, plaintext)
}
