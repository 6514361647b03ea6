package records

import (
	"context"
	"errors"
	"fmt"

	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// ReadLimit bounds the memory of a call whose record may grow while it runs. One goroutine uses it at a time.
type ReadLimit struct {
	// MaxBytes is the largest stored value for which the caller has memory, and at least wire.MaxSmallValueBytes.
	MaxBytes int
	// MaxCopyResultBytes is the same for the result of a patch with copy operations.
	MaxCopyResultBytes int
	// Reserve waits for the memory of a value of any size.
	Reserve func(context.Context) (release func(), err error)

	release func()
}

func (l *ReadLimit) reserveMemory(ctx context.Context) error {
	release, err := l.Reserve(ctx)
	if err != nil {
		return fmt.Errorf("%w: no memory for a value that has outgrown its reservation: %w", register.ErrUnavailable, err)
	}
	l.release = release
	return nil
}

// Release returns any memory from Reserve. l may be nil.
func (l *ReadLimit) Release() {
	if l != nil && l.release != nil {
		l.release()
		l.release = nil
	}
}

// ReadWithinLimit calls read. If the value exceeds limit, which may be nil, it drops the value, reserves memory and reads again.
func ReadWithinLimit(
	ctx context.Context, limit *ReadLimit, read func(context.Context) (register.ReadResult, error),
) (register.ReadResult, error) {
	limitedContext := ctx
	if limit == nil || limit.release != nil {
		return read(ctx)
	}
	if limit.MaxBytes <= wire.MaxSmallValueBytes {
		limitedContext = coordinator.WithSmallValueOnly(ctx)
	}
	if result, err := read(limitedContext); !errors.Is(err, coordinator.ErrLargeValue) && len(result.Value) <= limit.MaxBytes {
		return result, err
	}
	if err := limit.reserveMemory(ctx); err != nil {
		return register.ReadResult{}, err
	}
	result, err := read(ctx)
	if len(result.Value) <= limit.MaxBytes {
		limit.Release()
	}
	return result, err
}
