package records

import (
	"context"

	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
)

// This file has the writes of import and restore, which set WriteRequest.IsBulk.

// Update replaces the record with the result of change, whose Key it fills in.
// It calls change again if another write intervenes.
func (s *Store) Update(ctx context.Context, key string, change func(Record) (envelope.Plaintext, error)) (Record, error) {
	return s.Write(ctx, WriteRequest{Key: key, Change: Update{change}, IsBulk: true})
}

// Replace stores plaintext if the record that it names still has the version base, and otherwise returns
// ErrConflict.
func (s *Store) Replace(ctx context.Context, base wire.Version, plaintext envelope.Plaintext) (wire.Version, error) {
	return s.replaceVersion(ctx, newReplacement(base, plaintext))
}

// RestoredValue is a value from a backup. WriteRequest explains the other fields.
type RestoredValue struct {
	envelope.Plaintext
	Requests          []requesttable.Request
	FollowsLostWrites bool
	Guard             func() error
}

// RestoreValue is Replace for a value that may contain the effects of requests which callers still repeat.
func (s *Store) RestoreValue(ctx context.Context, base wire.Version, restored RestoredValue) (wire.Version, error) {
	request := newReplacement(base, restored.Plaintext)
	request.FollowsLostWrites = restored.FollowsLostWrites
	request.Guard = restored.Guard
	request.RestoredRequests = restored.Requests
	return s.replaceVersion(ctx, request)
}

func newReplacement(base wire.Version, plaintext envelope.Plaintext) WriteRequest {
	change := Update{func(Record) (envelope.Plaintext, error) { return plaintext, nil }}
	return WriteRequest{Key: plaintext.Key, Change: change, Condition: RequireVersion(base), IsBulk: true}
}

func (s *Store) replaceVersion(ctx context.Context, request WriteRequest) (wire.Version, error) {
	request.replacesUndecryptable = true
	record, err := s.Write(ctx, request)
	return record.Version, err
}
