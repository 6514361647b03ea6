package bulk

import (
	"context"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
)

// GuardWrites returns a copy of c that calls guard before each write sends its value; see records.WriteRequest.Guard.
// The copy shares the connections of c.
func (c *Cluster) GuardWrites(guard func(context.Context) error) *Cluster {
	guarded := *c
	guarded.Records = guardStore(c.Records, guard)
	return &guarded
}

// guardStore guards each member of a StorePool, because the pool takes a guarded write for one that follows no read.
func guardStore(store RecordStore, guard func(context.Context) error) RecordStore {
	members, isPool := store.(StorePool)
	if !isPool {
		return guardedStore{store, guard}
	}
	var pool StorePool
	for _, member := range members {
		pool = append(pool, guardedStore{member, guard})
	}
	return pool
}

type guardedStore struct {
	RecordStore
	guard func(context.Context) error
}

// appendGuard returns a function that calls first, unless that is nil, and then s.guard.
func (s guardedStore) appendGuard(ctx context.Context, first func() error) func() error {
	return func() error {
		if first != nil {
			if err := first(); err != nil {
				return err
			}
		}
		return s.guard(ctx)
	}
}

func (s guardedStore) Replace(ctx context.Context, base wire.Version, plaintext envelope.Plaintext) (wire.Version, error) {
	return s.RestoreValue(ctx, base, records.RestoredValue{Plaintext: plaintext})
}

func (s guardedStore) RestoreValue(ctx context.Context, base wire.Version, restored records.RestoredValue) (wire.Version, error) {
	restored.Guard = s.appendGuard(ctx, restored.Guard)
	return s.RecordStore.RestoreValue(ctx, base, restored)
}

func (s guardedStore) Update(
	ctx context.Context, key string, change func(records.Record) (envelope.Plaintext, error),
) (records.Record, error) {
	return s.UpdateWithGuard(ctx, key, change, nil)
}

func (s guardedStore) UpdateWithGuard(
	ctx context.Context, key string, change func(records.Record) (envelope.Plaintext, error), guard func() error,
) (records.Record, error) {
	return s.RecordStore.UpdateWithGuard(ctx, key, change, s.appendGuard(ctx, guard))
}
