package coordinator

import (
	"context"
	"fmt"

	"pickett.example/maskstore/internal/register"
	"pickett.example/maskstore/internal/wire"
)

// Trace receives details of the operation whose context carries it.
type Trace struct {
	// Rounds is the longest chain of request-reply exchanges.
	Rounds int
	// WaitedForHandshake means that a reply which arrived before the result came from
	// a server that was not connected when it was asked.
	WaitedForHandshake bool
}

type traceKey struct{}

// WithTrace returns a context that makes an operation fill in trace before it returns.
func WithTrace(ctx context.Context, trace *Trace) context.Context {
	return context.WithValue(ctx, traceKey{}, trace)
}

func fillTrace(ctx context.Context, value Trace) {
	if trace, isTraced := ctx.Value(traceKey{}).(*Trace); isTraced {
		*trace = value
	}
}

// Read returns record's current version and stored bytes. Every error wraps register.ErrUnavailable.
func (c *Coordinator) Read(ctx context.Context, record wire.RecordID, options register.ReadOptions) (register.ReadResult, error) {
	read := register.NewRead(record, options)
	e := &execution{coordinator: c, record: record, pinnedMap: options.Map, isCollecting: options.Audit || options.CatchUp != nil}
	if err := e.run(ctx, read); err != nil {
		return register.ReadResult{}, fmt.Errorf("%w: %w", register.ErrUnavailable, err)
	}
	c.recordObservations(record, read, e.members)
	fillTrace(ctx, Trace{Rounds: read.Result().Rounds, WaitedForHandshake: e.waitedForHandshake})
	return read.Result(), nil
}

// Write stores a new version of record at a write quorum. Every error wraps register.ErrOutcomeUnknown
// if the write may take effect, and register.ErrUnavailable otherwise.
func (c *Coordinator) Write(ctx context.Context, record wire.RecordID, options register.WriteOptions) (register.WriteResult, error) {
	write := register.NewWrite(record, options)
	e := &execution{coordinator: c, record: record}
	switch err := e.run(ctx, write); {
	case err != nil && write.MayTakeEffect():
		return register.WriteResult{}, fmt.Errorf("%w: %w", register.ErrOutcomeUnknown, err)
	case err != nil:
		return register.WriteResult{}, fmt.Errorf("%w: %w", register.ErrUnavailable, err)
	case write.Result().NeedsPruning:
		if _, err := c.Read(ctx, record, register.ReadOptions{}); err != nil {
			return register.WriteResult{}, err
		}
		options.IsPruned = true
		return c.Write(ctx, record, options)
	}
	fillTrace(ctx, Trace{Rounds: write.Result().Rounds, WaitedForHandshake: e.waitedForHandshake})
	return write.Result(), nil
}
