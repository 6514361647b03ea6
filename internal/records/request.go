package records

import (
	"context"

	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/wire"
)

type requestIDKey struct{}

// WithRequestID returns the context for one copy of a conditional write. All copies share requestID, which must look random.
func WithRequestID(ctx context.Context, requestID uint64) context.Context {
	return context.WithValue(ctx, requestIDKey{}, requestID)
}

func getRequestID(ctx context.Context) uint64 {
	requestID, _ := ctx.Value(requestIDKey{}).(uint64)
	return requestID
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
