package coordinator

import (
	"bytes"
	"context"
	"fmt"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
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

// GetTrace returns the trace that ctx carries, or nil.
func GetTrace(ctx context.Context) *Trace {
	trace, _ := ctx.Value(traceKey{}).(*Trace)
	return trace
}

func fillTrace(ctx context.Context, value Trace) {
	if trace := GetTrace(ctx); trace != nil {
		*trace = value
	}
}

// Read returns record's current version and stored bytes. Every error wraps register.ErrUnavailable.
func (c *Coordinator) Read(ctx context.Context, record wire.RecordID, options register.ReadOptions) (register.ReadResult, error) {
	t := task{
		record: record, pinnedMap: options.Map,
		isCollecting: options.Audit || options.CatchUp != nil, isShareable: options == register.ReadOptions{},
	}
	if err := c.admit(ctx, &t); err != nil {
		return register.ReadResult{}, fmt.Errorf("%w: %w", register.ErrUnavailable, err)
	}
	defer c.batcher.operationCount.Add(-1)
	result, trace, err := c.runRead(ctx, t, options)
	if err != nil {
		return register.ReadResult{}, fmt.Errorf("%w: %w", register.ErrUnavailable, err)
	}
	fillTrace(ctx, trace)
	return result, nil
}

func (c *Coordinator) runRead(ctx context.Context, t task, options register.ReadOptions) (result register.ReadResult, trace Trace, err error) {
	if err := c.acquireSlot(ctx); err != nil {
		return result, trace, err
	}
	e := acquireExecution(t, func(e *execution) register.Operation {
		e.read.Reset(t.record, options)
		return &e.read
	})
	if shared, isJoined := c.batcher.submit(e); shared != nil {
		e.release(true)
		if shared.wait(ctx) && isJoined {
			result = shared.result
			result.Value = bytes.Clone(result.Value)
			return result, shared.trace, nil
		}
		t.isShareable, t.mayWait = !isJoined, false
		return c.runRead(ctx, t, options)
	}
	if err = e.wait(ctx); err == nil {
		result = e.read.Result()
		trace = Trace{Rounds: result.Rounds, WaitedForHandshake: e.waitedForHandshake}
		c.recordObservations(t.record, &e.read, e.members)
	}
	if shared := c.batcher.withdraw(e); shared != nil {
		shared.isSuccessful, shared.result, shared.trace = err == nil, result, trace
		close(shared.done)
		result.Value = bytes.Clone(result.Value)
	}
	e.release(err == nil)
	return result, trace, err
}

// Write stores a new version of record at a write quorum. Every error wraps register.ErrOutcomeUnknown
// if the write may take effect, and register.ErrUnavailable otherwise.
func (c *Coordinator) Write(ctx context.Context, record wire.RecordID, options register.WriteOptions) (register.WriteResult, error) {
	t := task{record: record}
	if err := c.admit(ctx, &t); err != nil {
		return register.WriteResult{}, fmt.Errorf("%w: %w", register.ErrUnavailable, err)
	}
	defer c.batcher.operationCount.Add(-1)
	if err := c.acquireSlot(ctx); err != nil {
		return register.WriteResult{}, fmt.Errorf("%w: %w", register.ErrUnavailable, err)
	}
	e := acquireExecution(t, func(e *execution) register.Operation {
		e.write.Reset(record, options)
		return &e.write
	})
	c.batcher.submit(e)
	err := e.wait(ctx)
	result, mayTakeEffect, waitedForHandshake := e.write.Result(), e.write.MayTakeEffect(), e.waitedForHandshake
	e.release(err == nil)
	switch {
	case err != nil && mayTakeEffect:
		return register.WriteResult{}, fmt.Errorf("%w: %w", register.ErrOutcomeUnknown, err)
	case err != nil:
		return register.WriteResult{}, fmt.Errorf("%w: %w", register.ErrUnavailable, err)
	case result.IsCounterExhausted:
		return register.WriteResult{}, fmt.Errorf("%w: the record's version counter is at its maximum", register.ErrUnavailable)
	case result.NeedsPruning:
		return c.pruneAndWrite(ctx, t, options)
	}
	fillTrace(ctx, Trace{Rounds: result.Rounds, WaitedForHandshake: waitedForHandshake})
	return result, nil
}

// pruneAndWrite completes a read, and repeats the write t within its original deadline.
func (c *Coordinator) pruneAndWrite(ctx context.Context, t task, options register.WriteOptions) (register.WriteResult, error) {
	if t.deadline != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, t.deadline-clock.Now())
		defer cancel()
	}
	if _, err := c.Read(ctx, t.record, register.ReadOptions{}); err != nil {
		return register.WriteResult{}, err
	}
	options.IsPruned = true
	return c.Write(ctx, t.record, options)
}
