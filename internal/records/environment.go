package records

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/coordinator/engine"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/clock"
)

// environment is the proposer.Environment of one call on a real cluster.
type environment struct {
	store       *Store
	ctx         context.Context
	memoryLimit *MemoryLimit // may be nil
	// callTrace, unless nil, receives the sum of the traces that the steps leave in stepTrace.
	callTrace *engine.Trace
	stepTrace engine.Trace
	// lastWitnessed is the last version that the call has read. It is nil unless the call has a Witness.
	lastWitnessed *register.ReadResult

	ticketCount atomic.Uint64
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
	options.OmitsValue = options.OmitsValue && getWitness(e.ctx) == nil
	result, err := e.store.readWithinLimit(e.ctx, id, options, e.memoryLimit)
	e.keepForWitness(result)
	return result, err
}

func (e *environment) Prepare(id wire.RecordID, options register.PrepareOptions) (result register.PrepareResult, err error) {
	err = e.memoryLimit.fetchWithinLimit(func(maxValueBytes int) (int, error) {
		defer e.addStepTrace()
		options.MaxValueBytes = maxValueBytes
		result, err = e.store.coordinator.Prepare(e.ctx, id, options)
		return result.Base.RequiredValueBytes, err
	})
	e.keepForWitness(result.Base)
	return result, err
}

func (e *environment) Store(id wire.RecordID, options register.StoreOptions) (register.StoreResult, error) {
	defer e.addStepTrace()
	return e.store.coordinator.Store(e.ctx, id, options)
}

func (e *environment) keepForWitness(result register.ReadResult) {
	if getWitness(e.ctx) != nil {
		e.lastWitnessed = new(result)
	}
}

func (e *environment) addStepTrace() {
	if e.callTrace != nil {
		e.callTrace.Rounds += e.stepTrace.Rounds
		e.callTrace.WaitedForHandshake = e.callTrace.WaitedForHandshake || e.stepTrace.WaitedForHandshake
		e.stepTrace = engine.Trace{}
	}
}

func (e *environment) Sleep(duration time.Duration) error {
	clock.Sleep(e.ctx, duration)
	return e.ctx.Err()
}

func (*environment) Now() time.Time { return time.Now() }

func (*environment) Random() uint64 { return rand.Uint64() }
