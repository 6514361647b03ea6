package load

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"pickett.example/maskstore/internal/harness/history"
)

// The errors by which a Client classifies a result. After any other error a write may still take effect.
var (
	ErrNotFound    = errors.New("record not found")
	ErrUnavailable = errors.New("operation had no effect")
)

// Trace describes how the store ran an operation. A Client may leave it empty.
type Trace struct {
	Rounds             int
	WaitedForHandshake bool
}

// Client is one independent client of the store under test. It must be safe for concurrent use.
type Client interface {
	Get(ctx context.Context, key string) ([]byte, Trace, error)
	// Put must not retain value.
	Put(ctx context.Context, key string, value []byte) (Trace, error)
}

// deadlineReuseDivisor lets consecutive operations share a context for 1/50 of the timeout,
// which saves a timer per operation. An operation gets at least the whole timeout.
const deadlineReuseDivisor = 50

// worker runs one operation at a time and records it without any lock.
type worker struct {
	generator *Generator
	// parent is the worker's own, because deriving a context locks the one it derives from.
	parent       context.Context
	cancelParent context.CancelFunc
	random       *rand.Rand
	operations   history.History
	buffer       []byte

	ctx       context.Context
	cancel    context.CancelFunc
	refreshAt time.Duration
}

// newWorker returns a worker whose random sequence depends on the plan's seed and on stream.
func (g *Generator) newWorker(ctx context.Context, stream uint64) *worker {
	random := rand.New(rand.NewPCG(g.plan.Seed+uint64(g.shard.Index)<<32, stream))
	w := &worker{generator: g, random: random, cancel: func() {}, refreshAt: math.MinInt64}
	w.parent, w.cancelParent = context.WithCancel(ctx)
	return w
}

// close hands the recorded operations to the generator.
func (w *worker) close() {
	w.cancelParent()
	w.generator.mutex.Lock()
	defer w.generator.mutex.Unlock()
	w.generator.recording.Operations = append(w.generator.recording.Operations, w.operations...)
}

func (w *worker) getContext(now time.Duration) context.Context {
	if now >= w.refreshAt {
		w.cancel()
		timeout := w.generator.plan.Timeout.Duration
		w.ctx, w.cancel = context.WithTimeout(w.parent, timeout+timeout/deadlineReuseDivisor)
		w.refreshAt = now + timeout/deadlineReuseDivisor
	}
	return w.ctx
}

// setDeadline replaces the plan's timeout for the following operations.
func (w *worker) setDeadline(deadline time.Time) {
	w.cancel()
	w.ctx, w.cancel = context.WithDeadline(w.parent, deadline)
	w.refreshAt = math.MaxInt64
}

// execute runs operation on client, fills in its result and records it.
func (w *worker) execute(client Client, operation *history.Operation) {
	w.callStore(client, operation)
	w.operations.Append(*operation)
}

// callStore is execute without the recording.
func (w *worker) callStore(client Client, operation *history.Operation) {
	g := w.generator
	var (
		value []byte
		trace Trace
		err   error
	)
	key := g.plan.GetKeyName(operation.Key)
	if operation.Kind == history.Write {
		w.buffer, operation.Value = encodeValue(w.buffer, g.runID, g.sequence.Add(1), operation.Key, g.plan.Values.drawSize(w.random))
	}
	operation.Call = time.Since(g.start)
	if operation.Kind == history.Write {
		trace, err = client.Put(w.getContext(operation.Call), key, w.buffer)
	} else {
		value, trace, err = client.Get(w.getContext(operation.Call), key)
	}
	operation.Return = time.Since(g.start)
	operation.Rounds, operation.WaitedForHandshake = uint8(min(trace.Rounds, math.MaxUint8)), trace.WaitedForHandshake
	operation.Outcome = g.classifyResult(operation, value, err)
}

// classifyResult returns the outcome of operation, and sets the Value of a read.
func (g *Generator) classifyResult(operation *history.Operation, value []byte, err error) history.Outcome {
	isIntact := true
	switch {
	case err == nil && operation.Kind == history.Read:
		operation.Value, isIntact = decodeValue(value, g.runID, operation.Key)
	case err == nil, operation.Kind == history.Read && errors.Is(err, ErrNotFound):
	default:
		g.sampleError(operation, err)
		if errors.Is(err, ErrUnavailable) {
			return history.Unavailable
		}
		return history.Unknown
	}
	if !isIntact {
		return history.Corrupt
	}
	return history.Succeeded
}
