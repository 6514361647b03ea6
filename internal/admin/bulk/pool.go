package bulk

import (
	"cmp"
	"context"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"pickett.example/maskstore/internal/protocol/wire"
)

// ConcurrencyPerCoordinator is the number of records in flight that share a coordinator. A coordinator
// runs only 128 operations while its requests wait in queues, so a fast import needs several.
const ConcurrencyPerCoordinator = 256

// The defaults of Options.
const (
	DefaultConcurrency = 6 * ConcurrencyPerCoordinator // see journal/import-speed.md
	DefaultTimeout     = time.Minute
)

// maxInFlightBytes keeps large values within the connections' send queues.
const maxInFlightBytes = 8 << 20

// Options are common to Import, Export and Restore.
type Options struct {
	RecordsPerSecond float64       // 0 means no limit
	Concurrency      int           // the most records in flight; 0 means DefaultConcurrency
	Timeout          time.Duration // for each record; 0 means DefaultTimeout
	Progress         io.Writer     // receives progress bars; may be nil

	requiresDecryption bool // visitRecords fails at a record that it cannot decrypt
	includesTombstones bool // visitRecords also visits the tombstones that have a key
	// visitOrphanRegister, if not nil, is called by visitRecords for each listed register of a record without a version.
	visitOrphanRegister func(context.Context, wire.RecordID) error
	// visitUndecryptableRecord, if not nil, is called by visitRecords with the listed registers of each record that it cannot decrypt.
	visitUndecryptableRecord func([]wire.RecordID)
}

func (o Options) getTimeout() time.Duration { return cmp.Or(o.Timeout, DefaultTimeout) }

func (o Options) getConcurrency() int { return cmp.Or(o.Concurrency, DefaultConcurrency) }

// task is the operation on one record.
type task struct {
	valueBytes int
	run        func(ctx context.Context) error
}

// sizeEstimate is a moving average of the sizes of the values read, for the task of a value that is still unread.
// Its zero value estimates the largest size.
type sizeEstimate struct{ bytesBelowMax atomic.Int64 }

func (e *sizeEstimate) getBytes() int { return wire.MaxValueBytes - int(e.bytesBelowMax.Load()) }

func (e *sizeEstimate) addSample(valueBytes int) {
	e.bytesBelowMax.Store((7*e.bytesBelowMax.Load() + int64(wire.MaxValueBytes-valueBytes)) / 8)
}

// submitFunc queues a task. It blocks on the limits, and fails once any task has failed.
type submitFunc func(task) error

// runTasks runs the tasks that produce submits, within the limits of options, and returns the first error.
func runTasks(parent context.Context, options Options, produce func(context.Context, submitFunc) error) error {
	group, ctx := errgroup.WithContext(parent)
	ctx, window := withTaskWindow(ctx, options.getConcurrency())
	tasks := make(chan task)
	inFlightBytes := semaphore.NewWeighted(maxInFlightBytes)
	for range options.getConcurrency() {
		group.Go(func() error {
			for next := range tasks {
				taskCtx, cancel := context.WithTimeout(ctx, options.getTimeout())
				err := next.run(taskCtx)
				cancel()
				if err != nil {
					return err
				}
				window.releaseSlot()
				inFlightBytes.Release(int64(next.valueBytes))
			}
			return nil
		})
	}
	limiter := newRateLimiter(options.RecordsPerSecond)
	group.Go(func() error {
		defer close(tasks)
		return produce(ctx, func(next task) error {
			if err := limiter.Wait(ctx); err != nil {
				return err
			}
			if err := inFlightBytes.Acquire(ctx, int64(next.valueBytes)); err != nil {
				return err
			}
			if err := window.acquireSlot(ctx); err != nil {
				return err
			}
			select {
			case tasks <- next:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	})
	err := group.Wait()
	if err != nil && parent.Err() != nil {
		return context.Cause(parent) // a task's error would blame the servers for the cancellation
	}
	return err
}

// newRateLimiter allows a burst of 10 ms of records, because timers are coarser than one record at high rates.
func newRateLimiter(recordsPerSecond float64) *rate.Limiter {
	if recordsPerSecond == 0 {
		return rate.NewLimiter(rate.Inf, 0)
	}
	return rate.NewLimiter(rate.Limit(recordsPerSecond), 1+int(min(recordsPerSecond/100, DefaultConcurrency)))
}
