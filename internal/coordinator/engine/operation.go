package engine

import (
	"fmt"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// Trace describes how a successful operation ran.
type Trace struct {
	// Rounds is the longest chain of request-reply exchanges.
	Rounds int
	// WaitedForHandshake means that a reply which arrived before the result came from
	// a server that was not connected when it was asked.
	WaitedForHandshake bool
}

// Operation is one caller's read or write. It must not be copied, nor reused before OnDone and Cancel have returned.
type Operation struct {
	Record wire.RecordID
	// Deadline is a value of the engine's clock. An operation that has not sent its first requests
	// may outlast it, so a caller that needs to return on time also calls Cancel.
	Deadline time.Duration
	// CallerDeadline, unless zero, is Deadline on the monotonic clock, which no step of the wall clock moves.
	CallerDeadline time.Time
	// Caller separates the users of one client, whose calls overloaded servers shed independently.
	Caller uint64
	Read   register.ReadOptions
	// At most one of the next two is set, and none in a read.
	Prepare *register.PrepareOptions
	Store   *register.StoreOptions
	// TryReserve, unless nil, reports whether the caller has obtained the memory for a value that exceeds
	// Read.MaxValueBytes. The read then continues instead of returning RequiredValueBytes. It must not block or call the engine.
	TryReserve func(valueBytes int) bool
	// OnDone is called once, possibly from inside Start or Cancel. It must not block or call the engine.
	OnDone func()

	// Err wraps register.ErrOutcomeUnknown if a write may take effect, and otherwise register.ErrUnavailable.
	Err           error
	ReadResult    register.ReadResult
	PrepareResult register.PrepareResult
	StoreResult   register.StoreResult
	Trace         Trace

	job      *job
	calledAt time.Duration
}

// Start begins o.
func (e *Engine) Start(o *Operation) {
	o.calledAt = e.options.Clock.Now()
	e.scheduler.submit(o)
}

// Cancel fails o with cause, unless it is done. Afterwards a write sends no further request.
func (e *Engine) Cancel(o *Operation, cause error) {
	// A read may move to another job until it is canceled in its current one.
	var previous *job
	for j := e.scheduler.getJob(o); j != previous; j, previous = e.scheduler.getJob(o), j {
		j.cancel(o, cause)
	}
	e.scheduler.requestFlush()
}

// followCallerDeadline postpones o's times by what the engine's clock has gained on the caller's.
// The scheduler's mutex must be held and, once o's job is running, that job's.
func (o *Operation) followCallerDeadline(now time.Duration) {
	const minStep = 100 * time.Millisecond
	if o.CallerDeadline.IsZero() {
		return
	}
	if step := now + time.Until(o.CallerDeadline) - o.Deadline; step > minStep {
		o.Deadline += step
		o.calledAt = min(o.calledAt+step, now)
	}
}

func (o *Operation) fail(err error) {
	o.Err = err
	o.OnDone()
}

func (o *Operation) getWriteStep() writeStep { return writeStep{o.Prepare, o.Store} }

// isShareable reports whether o is a client's ordinary read, which may share its requests with others.
func (o *Operation) isShareable() bool {
	return o.getWriteStep() == writeStep{} && isOrdinary(o.Read)
}

func isOrdinary(options register.ReadOptions) bool {
	return options == register.ReadOptions{MaxValueBytes: options.MaxValueBytes}
}

func wrapUnavailable(cause error) error { return fmt.Errorf("%w: %w", register.ErrUnavailable, cause) }
