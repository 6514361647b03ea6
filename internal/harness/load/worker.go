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

// setContext replaces the plan's timeout for the following operations.
func (w *worker) setContext(ctx context.Context) { w.ctx, w.refreshAt = ctx, math.MaxInt64 }

// execute runs operation on client, fills in its result and records it.
func (w *worker) execute(client Client, operation *history.Operation) {
	w.callStore(client, operation)
	w.operations.Append(*operation)
}

// callStore is execute without the recording.
func (w *worker) callStore(client Client, operation *history.Operation) {
	switch {
	case operation.IsConditional || operation.IsTombstone:
		w.callVersionedWrite(client.(VersionedClient), operation)
	case operation.Kind == history.Read && w.generator.plan.NeedsVersions():
		w.callVersionedRead(client.(VersionedClient), operation)
	default:
		w.callPlain(client, operation)
	}
}

func (w *worker) callPlain(client Client, operation *history.Operation) {
	g := w.generator
	var (
		value []byte
		trace Trace
		err   error
	)
	key := g.plan.GetKeyName(operation.Key)
	if operation.Kind == history.Write {
		value = w.createValue(operation)
	}
	operation.Call = time.Since(g.start)
	if operation.Kind == history.Write {
		trace, err = client.Put(w.getContext(operation.Call), key, value)
	} else {
		value, trace, err = client.Get(w.getContext(operation.Call), key)
	}
	operation.Return = time.Since(g.start)
	isIntact := true
	if operation.Kind == history.Read && err == nil {
		operation.Value, isIntact = decodeValue(value, g.runID, operation.Key)
	} else if operation.Kind == history.Read && errors.Is(err, ErrNotFound) {
		err = nil
	}
	w.setResult(operation, trace, isIntact, err)
}

// createValue returns a new value, which is valid until the next call, and sets the Value of operation.
func (w *worker) createValue(operation *history.Operation) []byte {
	g := w.generator
	w.buffer, operation.Value = encodeValue(w.buffer, g.runID, g.sequence.Add(1), operation.Key, g.plan.Values.drawSize(w.random))
	return w.buffer
}

// setResult completes operation. isIntact is false if it returned bytes that no client wrote.
func (w *worker) setResult(operation *history.Operation, trace Trace, isIntact bool, err error) {
	operation.Rounds, operation.WaitedForHandshake = uint8(min(trace.Rounds, math.MaxUint8)), trace.WaitedForHandshake
	switch {
	case errors.Is(err, ErrUnavailable):
		operation.Outcome = history.Unavailable
	case err != nil:
		operation.Outcome = history.Unknown
	case !isIntact:
		operation.Outcome = history.Corrupt
	}
	if err != nil {
		w.generator.sampleError(operation, err)
	}
}
