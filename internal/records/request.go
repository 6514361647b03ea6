package records

import (
	"context"

	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/wire"
)

type (
	requestIDKey    struct{}
	unanchoredIDKey struct{}
)

// WithRequestID returns the context for one copy of a conditional write. All copies share requestID, which must look random.
func WithRequestID(ctx context.Context, requestID uint64) context.Context {
	return context.WithValue(ctx, requestIDKey{}, requestID)
}

func getRequestID(ctx context.Context) uint64 {
	requestID, _ := ctx.Value(requestIDKey{}).(uint64)
	return requestID
}

// WithUnanchoredRequestID is WithRequestID for a write whose copies may replace different versions, such as
// a blind write. A copy returns the zero version if another has taken effect and has since been replaced.
func WithUnanchoredRequestID(ctx context.Context, requestID uint64) context.Context {
	return context.WithValue(ctx, unanchoredIDKey{}, requestID)
}

func getUnanchoredRequestID(ctx context.Context) uint64 {
	requestID, _ := ctx.Value(unanchoredIDKey{}).(uint64)
	return requestID
}

// writeOnce runs a blind write as a conditional one, because only that leaves requestID in a log.
func (s *Store) writeOnce(ctx context.Context, requestID uint64, plaintext envelope.Plaintext) (wire.Version, error) {
	replaceValue := func(current Record) (envelope.Plaintext, error) {
		plaintext.Provenance = eraseProvenance(current.Provenance)
		return plaintext, nil
	}
	record, err := s.runUpdate(ctx, plaintext.Key, replaceValue, func(env conditional.QueueEnvironment, id wire.RecordID, change conditional.Change) (wire.Version, error) {
		return conditional.UpdateOnceInTurn(env, id, requestID, change)
	})
	return record.Version, err
}

// ResolveConflict returns the version with which another copy of the request of ctx has replaced base, or else conflict.
func (s *Store) ResolveConflict(ctx context.Context, key string, base wire.Version, conflict error) (wire.Version, error) {
	if getRequestID(ctx) == 0 {
		return wire.Version{}, conflict
	}
	env, cancel := s.newEnvironment(ctx)
	defer cancel()
	version, err := conditional.FindRequest(env, s.keyring.GetRecordID(key), base, getRequestID(ctx))
	if err == nil && version.IsZero() {
		err = conflict
	}
	return version, err
}
