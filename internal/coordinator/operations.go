package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/coordinator/engine"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/clock"
	"pickett.example/maskstore/internal/util/sentinel"
)

type traceKey struct{}

// WithTrace returns a context that makes an operation fill in trace before it returns.
func WithTrace(ctx context.Context, trace *engine.Trace) context.Context {
	return context.WithValue(ctx, traceKey{}, trace)
}

// GetTrace returns the trace that ctx carries, or nil.
func GetTrace(ctx context.Context) *engine.Trace {
	trace, _ := ctx.Value(traceKey{}).(*engine.Trace)
	return trace
}

type callerKey struct{}

// WithCaller returns a context whose operations have caller as their engine.Operation.Caller.
func WithCaller(ctx context.Context, caller uint64) context.Context {
	return context.WithValue(ctx, callerKey{}, caller)
}

// Read returns record's current version and stored bytes. Every error wraps register.ErrUnavailable.
func (c *Coordinator) Read(ctx context.Context, record wire.RecordID, options register.ReadOptions) (register.ReadResult, error) {
	return c.ReadReserving(ctx, record, options, nil)
}

// ReadReserving is Read with the engine.Operation.TryReserve of a caller that sets options.MaxValueBytes.
func (c *Coordinator) ReadReserving(
	ctx context.Context, record wire.RecordID, options register.ReadOptions, tryReserve func(valueBytes int) bool,
) (register.ReadResult, error) {
	b := blockingPool.Get().(*blockingOperation)
	defer b.release()
	b.Record, b.Read = record, options
	b.TryReserve = tryReserve
	c.run(ctx, b)
	return b.ReadResult, b.Err
}

// blockingOperation is an operation for which a goroutine waits.
type blockingOperation struct {
	engine.Operation
	done chan struct{} // receives one value from OnDone
}

var blockingPool = sync.Pool{New: func() any {
	b := &blockingOperation{done: make(chan struct{}, 1)}
	b.OnDone = func() { b.done <- struct{}{} }
	return b
}}

func (b *blockingOperation) release() {
	b.Operation = engine.Operation{OnDone: b.OnDone}
	blockingPool.Put(b)
}

// run returns once b is done.
func (c *Coordinator) run(ctx context.Context, b *blockingOperation) {
	now, timeout := time.Now(), engine.DefaultTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(deadline.Sub(now), maxTimeout)
	}
	b.Deadline, b.CallerDeadline = clock.Now()+timeout, now.Add(timeout)
	b.Caller, _ = ctx.Value(callerKey{}).(uint64)
	if err := cmp.Or(ctx.Err(), c.ensureMapConfirmed(ctx, &b.Record)); err != nil {
		b.Err = fmt.Errorf("%w: %w", register.ErrUnavailable, err)
		return
	}
	if !c.firstRefresh.isDue.Load() {
		c.runOperation(ctx, b)
		return
	}
	err := c.runAfterRefresh(ctx, b.Record, time.Until(b.CallerDeadline), func() bool {
		c.runOperation(ctx, b)
		return b.Err == nil
	})
	if err != nil {
		b.ReadResult = register.ReadResult{}
		b.Err = fmt.Errorf("%w: %w", register.ErrUnavailable, err)
	}
}

func (c *Coordinator) runOperation(ctx context.Context, b *blockingOperation) {
	c.Start(&b.Operation)
	select {
	case <-b.done:
	case <-ctx.Done():
		c.Cancel(&b.Operation, ctx.Err())
		<-b.done
	}
	if trace := GetTrace(ctx); trace != nil && b.Err == nil {
		*trace = b.Trace
	}
}

// maxTimeout keeps a distant deadline from overflowing.
const maxTimeout = 10 * 365 * 24 * time.Hour

// Call sends one request, other than a Commit, to any server and returns its reply.
// It does not retry after a refusal. The caller sets request.Map and checks the reply's status.
func (c *Coordinator) Call(ctx context.Context, description cluster.Server, request *wire.Request) (*wire.Reply, error) {
	return waitForReply(ctx, func(isNeeded func() bool, done func(*wire.Reply, error)) {
		c.Engine.Call(description, request, isNeeded, done)
	})
}

// Exchange is the blocking form of Engine.Exchange. It also saves the store.
func (c *Coordinator) Exchange(ctx context.Context, description cluster.Server) (*wire.Reply, error) {
	reply, err := c.ExchangeWithoutSaving(ctx, description)
	if saveErr := c.saveStore(); saveErr != nil {
		return nil, saveErr
	}
	return reply, err
}

// ExchangeWithoutSaving is Exchange for a caller that must not wait for the state directory.
func (c *Coordinator) ExchangeWithoutSaving(ctx context.Context, description cluster.Server) (*wire.Reply, error) {
	return waitForReply(ctx, func(isNeeded func() bool, done func(*wire.Reply, error)) {
		c.Engine.Exchange(description, isNeeded, done)
	})
}

func waitForReply(ctx context.Context, start func(isNeeded func() bool, done func(*wire.Reply, error))) (*wire.Reply, error) {
	type outcome struct {
		reply *wire.Reply
		err   error
	}
	outcomes := make(chan outcome, 1)
	ctx, cancel := applyDefaultTimeout(ctx)
	defer cancel()
	start(func() bool { return ctx.Err() == nil }, func(reply *wire.Reply, err error) { outcomes <- outcome{reply, err} })
	select {
	case result := <-outcomes:
		return result.reply, sentinel.Mask(result.err) // It may come from the caller's Dialer or socket.
	case <-ctx.Done():
		return nil, fmt.Errorf("no reply: %w", ctx.Err())
	}
}
