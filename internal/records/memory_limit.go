package records

import (
	"context"
	"fmt"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// MemoryLimit bounds the size of the values that one call reads or patches. A nil limit allows any size.
// The call uses it from one goroutine at a time, and not after it has returned.
//
// A call never waits for memory, because it may have its record's turn, for which the holders of that memory may
// be waiting. It fails instead, and its caller may then wait for the memory of RefusedBytes and call again.
type MemoryLimit struct {
	// ValueBytes is the size of the value for which the caller has memory.
	ValueBytes int
	// TryGrow reports whether the caller has obtained the memory for a value of valueBytes. It must not block.
	TryGrow func(valueBytes int) bool
	// RefusedBytes, unless 0, is the size that TryGrow has refused.
	RefusedBytes int
}

// RequireMemory returns an error that wraps register.ErrUnavailable unless the caller has memory for a value of valueBytes.
func (l *MemoryLimit) RequireMemory(valueBytes int) error {
	if l == nil || valueBytes <= l.getAllowedBytes() {
		return nil
	}
	if !l.TryGrow(valueBytes) {
		l.RefusedBytes = valueBytes
		return fmt.Errorf("%w: no memory for a value of %d bytes", register.ErrUnavailable, valueBytes)
	}
	l.ValueBytes = valueBytes
	l.RefusedBytes = 0
	return nil
}

// requireMemoryIfLarge is RequireMemory for a value that is about to be decompressed. It allows the sizes that fetchWithinLimit does.
func (l *MemoryLimit) requireMemoryIfLarge(valueBytes int) error {
	if valueBytes <= wire.MaxSmallValueBytes {
		return nil
	}
	return l.RequireMemory(valueBytes)
}

// getAllowedBytes adds a margin, so that a record that other writers extend meanwhile need not be read again.
func (l *MemoryLimit) getAllowedBytes() int { return l.ValueBytes + l.ValueBytes/4 }

// fetchWithinLimit calls fetch until that has needed no larger value than it was allowed. So a value above
// wire.MaxSmallValueBytes is transferred only once l has the memory for the size that the members state.
func (l *MemoryLimit) fetchWithinLimit(fetch func(maxValueBytes int) (requiredValueBytes int, err error)) error {
	for {
		maxValueBytes := 0
		if l != nil {
			maxValueBytes = max(l.getAllowedBytes(), wire.MaxSmallValueBytes)
		}
		requiredValueBytes, err := fetch(maxValueBytes)
		if err != nil || requiredValueBytes == 0 {
			return err
		}
		if err := l.RequireMemory(requiredValueBytes); err != nil {
			return err
		}
	}
}

func (s *Store) readWithinLimit(
	ctx context.Context, id wire.RecordID, options register.ReadOptions, limit *MemoryLimit,
) (result register.ReadResult, err error) {
	if limit == nil {
		return s.coordinator.Read(ctx, id, options)
	}
	tryReserve := func(valueBytes int) bool { return limit.RequireMemory(valueBytes) == nil }
	err = limit.fetchWithinLimit(func(maxValueBytes int) (int, error) {
		options.MaxValueBytes = maxValueBytes
		result, err = s.coordinator.ReadReserving(ctx, id, options, tryReserve)
		return result.RequiredValueBytes, err
	})
	return result, err
}
