package bulk

import (
	"context"
	"errors"
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
)

const retryDelay = 200 * time.Millisecond

// retryingStore repeats each call that had no effect until its context ends. A coordinator refuses
// calls during a short overload, and that should not end a command that runs for an hour.
type retryingStore struct{ recordStore }

// retryWhile calls attempt again as long as its error wraps cause.
func retryWhile[T any](ctx context.Context, cause error, attempt func() (T, error)) (T, error) {
	result, firstErr := attempt()
	err := firstErr
	for ; errors.Is(err, cause); result, err = attempt() {
		if !clock.Sleep(ctx, retryDelay) {
			return result, firstErr
		}
	}
	return result, err
}

func (s retryingStore) Read(ctx context.Context, key string) (records.Record, error) {
	return retryWhile(ctx, register.ErrUnavailable, func() (records.Record, error) { return s.recordStore.Read(ctx, key) })
}

func (s retryingStore) ReadByID(ctx context.Context, id wire.RecordID) (records.Record, error) {
	return retryWhile(ctx, register.ErrUnavailable, func() (records.Record, error) { return s.recordStore.ReadByID(ctx, id) })
}

func (s retryingStore) Replace(ctx context.Context, base wire.Version, plaintext envelope.Plaintext) (wire.Version, error) {
	return retryWhile(ctx, register.ErrUnavailable, func() (wire.Version, error) { return s.recordStore.Replace(ctx, base, plaintext) })
}

func (s retryingStore) Update(ctx context.Context, key string, change func(records.Record) (envelope.Plaintext, error)) (records.Record, error) {
	return retryWhile(ctx, register.ErrUnavailable, func() (records.Record, error) { return s.recordStore.Update(ctx, key, change) })
}

func (s retryingStore) IsSlotUnused(ctx context.Context, key string, slot wire.Version) (bool, error) {
	return retryWhile(ctx, register.ErrUnavailable, func() (bool, error) { return s.recordStore.IsSlotUnused(ctx, key, slot) })
}
