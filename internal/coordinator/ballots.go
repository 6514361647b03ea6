package coordinator

import (
	"context"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// Prepare runs the first round of a write of record. Every error wraps register.ErrUnavailable.
func (c *Coordinator) Prepare(ctx context.Context, record wire.RecordID, options register.PrepareOptions) (register.PrepareResult, error) {
	b := blockingPool.Get().(*blockingOperation)
	defer b.release()
	b.Record, b.Prepare = record, &options
	c.run(ctx, b)
	return b.PrepareResult, b.Err
}

// Store runs the second round of a write of record. Every error wraps register.ErrOutcomeUnknown
// if the version may have been sent, and register.ErrUnavailable otherwise.
func (c *Coordinator) Store(ctx context.Context, record wire.RecordID, options register.StoreOptions) (register.StoreResult, error) {
	b := blockingPool.Get().(*blockingOperation)
	defer b.release()
	b.Record, b.Store = record, &options
	c.run(ctx, b)
	return b.StoreResult, b.Err
}
