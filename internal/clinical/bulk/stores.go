package bulk

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/util/clock"
)

// RetryDelay is the pause before a call that had no effect is repeated.
const RetryDelay = 200 * time.Millisecond

// StorePool spreads calls over stores that have their own connections. It repeats each call that
// had no effect until its context ends: a coordinator refuses calls during a short overload, and
// that should not end a command that runs for an hour.
type StorePool []RecordStore

// selectStore uses only as many stores as the tasks in flight need.
func (s StorePool) selectStore(ctx context.Context) RecordStore {
	return s[rand.IntN(min(len(s), 1+(getWindowSize(ctx)-1)/ConcurrencyPerCoordinator))]
}

// Close implements RecordStore.
func (s StorePool) Close() (err error) {
	for _, store := range s {
		err = errors.Join(err, store.Close())
	}
	return err
}

// RetryWhile calls attempt again as long as its error wraps cause.
func RetryWhile[T any](ctx context.Context, cause error, attempt func() (T, error)) (T, error) {
	result, firstErr := attempt()
	err := firstErr
	for ; errors.Is(err, cause); result, err = attempt() {
		if !clock.Sleep(ctx, RetryDelay) {
			return result, firstErr
		}
	}
	return result, err
}

// Read implements RecordStore.
func (s StorePool) Read(ctx context.Context, key string) (records.Record, error) {
	defer recordReadLatency(ctx, time.Now())
	return RetryWhile(ctx, register.ErrUnavailable, func() (records.Record, error) { return s.selectStore(ctx).Read(ctx, key) })
}

// ReadByID implements RecordStore.
func (s StorePool) ReadByID(ctx context.Context, id wire.RecordID) (records.Record, error) {
	defer recordReadLatency(ctx, time.Now())
	return RetryWhile(ctx, register.ErrUnavailable, func() (records.Record, error) { return s.selectStore(ctx).ReadByID(ctx, id) })
}

// Replace is not repeated, because the read of base is evidence for only a short time. The caller reads again.
func (s StorePool) Replace(ctx context.Context, base wire.Version, plaintext envelope.Plaintext) (wire.Version, error) {
	return s.selectStore(ctx).Replace(ctx, base, plaintext)
}

// RestoreValue implements RecordStore. A write with a Guard follows no read, so its Prepare lets the window grow.
func (s StorePool) RestoreValue(ctx context.Context, base wire.Version, restored records.RestoredValue) (wire.Version, error) {
	if guard, startedAt := restored.Guard, time.Now(); guard != nil {
		restored.Guard = func() error {
			recordPrepareLatency(ctx, startedAt)
			return guard()
		}
	}
	return s.selectStore(ctx).RestoreValue(ctx, base, restored)
}

// Update implements RecordStore.
func (s StorePool) Update(ctx context.Context, key string, change func(records.Record) (envelope.Plaintext, error)) (records.Record, error) {
	return RetryWhile(ctx, register.ErrUnavailable, func() (records.Record, error) { return s.selectStore(ctx).Update(ctx, key, change) })
}

// UpdateWithGuard implements RecordStore.
func (s StorePool) UpdateWithGuard(
	ctx context.Context, key string, change func(records.Record) (envelope.Plaintext, error), guard func() error,
) (records.Record, error) {
	return RetryWhile(ctx, register.ErrUnavailable, func() (records.Record, error) {
		return s.selectStore(ctx).UpdateWithGuard(ctx, key, change, guard)
	})
}

// IsSlotUnused implements RecordStore.
func (s StorePool) IsSlotUnused(ctx context.Context, key string, slot wire.Version) (bool, error) {
	return RetryWhile(ctx, register.ErrUnavailable, func() (bool, error) { return s.selectStore(ctx).IsSlotUnused(ctx, key, slot) })
}

// FenceRecord implements RecordStore.
func (s StorePool) FenceRecord(ctx context.Context, key string) (wire.Version, error) {
	return RetryWhile(ctx, register.ErrUnavailable, func() (wire.Version, error) {
		return s.selectStore(ctx).FenceRecord(ctx, key)
	})
}

// FenceSkippedRecord implements RecordStore.
func (s StorePool) FenceSkippedRecord(ctx context.Context, key string, requests []requesttable.Request) (wire.Version, error) {
	return RetryWhile(ctx, register.ErrUnavailable, func() (wire.Version, error) {
		return s.selectStore(ctx).FenceSkippedRecord(ctx, key, requests)
	})
}
