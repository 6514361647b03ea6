package records

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/coordinator/engine"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// backgroundInterval separates the instants at which background writes start. One that started at
// once would occupy the servers' disks just when the caller's next write arrives.
const backgroundInterval = 50 * time.Millisecond

// environment is the conditional.Environment of one call on a real cluster.
type environment struct {
	store       *Store
	ctx         context.Context
	memoryLimit *MemoryLimit // may be nil
	// callTrace, unless nil, receives the sum of the traces that the steps leave in stepTrace.
	callTrace *engine.Trace
	stepTrace engine.Trace

	broadcastCount atomic.Uint64
}

// newEnvironment applies the default timeout to the whole call, and not to each of its steps.
func (s *Store) newEnvironment(ctx context.Context) (*environment, context.CancelFunc) {
	cancel := func() {}
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		ctx, cancel = context.WithTimeout(ctx, engine.DefaultTimeout)
	}
	e := &environment{store: s, ctx: ctx, callTrace: coordinator.GetTrace(ctx)}
	if e.callTrace != nil {
		*e.callTrace = engine.Trace{}
		e.ctx = coordinator.WithTrace(ctx, &e.stepTrace)
	}
	return e, cancel
}

func (e *environment) Read(id wire.RecordID, options register.ReadOptions) (register.ReadResult, error) {
	defer e.addStepTrace()
	return e.store.readWithinLimit(e.ctx, id, options, e.memoryLimit)
}

func (e *environment) Write(id wire.RecordID, options register.WriteOptions) (register.WriteResult, error) {
	defer e.addStepTrace()
	return e.store.coordinator.Write(e.ctx, id, options)
}

func (e *environment) addStepTrace() {
	if e.callTrace != nil {
		e.callTrace.Rounds += e.stepTrace.Rounds
		e.callTrace.WaitedForHandshake = e.callTrace.WaitedForHandshake || e.stepTrace.WaitedForHandshake
		e.stepTrace = engine.Trace{}
	}
}

func (e *environment) StartWrite(id wire.RecordID, options register.WriteOptions) {
	store := e.store
	_ = store.backgroundWrites.Acquire(context.Background(), 1) // It fails only when its context ends.
	go func() {
		defer store.backgroundWrites.Release(1)
		clock.Sleep(store.untilClose, backgroundInterval-clock.Now()%backgroundInterval)
		// A failure costs only disk space, until the record's next conditional write.
		_, _ = store.coordinator.Write(context.Background(), id, options)
	}()
}

func (e *environment) Sleep(duration time.Duration) error {
	clock.Sleep(e.ctx, duration)
	return e.ctx.Err()
}

func (*environment) Now() time.Time { return time.Now() }

func (*environment) Random() uint64 { return rand.Uint64() }
