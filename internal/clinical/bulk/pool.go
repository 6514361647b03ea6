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

// A bulk command allocates each value several times and retains little, so by default it
// would collect garbage hundreds of times a second. The limit keeps the process under 512 MiB.
const (
	GCPercent   = 800
	MemoryLimit = 400 << 20
)

// maxInFlightBytes keeps large values within the connections' send queues.
const maxInFlightBytes = 8 << 20

// Options are common to Import, Export and Restore.
type Options struct {
	RecordsPerSecond float64       // 0 means no limit
	Concurrency      int           // the most records in flight; 0 means DefaultConcurrency
	Timeout          time.Duration // for each record; 0 means DefaultTimeout
	Progress         io.Writer     // receives progress bars; may be nil

	RequiresDecryption bool // ScanRecords fails at a record that it cannot decrypt
	IncludesTombstones bool // ScanRecords also visits the tombstones that have a key
	// VisitUndecryptableRecord, if not nil, is called by ScanRecords with the listed registers of each record that it cannot decrypt.
	VisitUndecryptableRecord func([]wire.RecordID)
}

// GetTimeout returns Timeout or its default.
func (o Options) GetTimeout() time.Duration { return cmp.Or(o.Timeout, DefaultTimeout) }

// GetConcurrency returns Concurrency or its default.
func (o Options) GetConcurrency() int { return cmp.Or(o.Concurrency, DefaultConcurrency) }

// Task is the operation on one record.
type Task struct {
	ValueBytes int
	Run        func(ctx context.Context) error
}

// SizeEstimate is a moving average of the sizes of the values read, for the task of a value that is still unread.
// Its zero value estimates the largest size.
type SizeEstimate struct{ bytesBelowMax atomic.Int64 }

// GetBytes returns the estimate.
func (e *SizeEstimate) GetBytes() int { return wire.MaxValueBytes - int(e.bytesBelowMax.Load()) }

// AddSample adds the size of a value that was read.
func (e *SizeEstimate) AddSample(valueBytes int) {
	e.bytesBelowMax.Store((7*e.bytesBelowMax.Load() + int64(wire.MaxValueBytes-valueBytes)) / 8)
}

// SubmitFunc queues a task. It blocks on the limits, and fails once any task has failed.
type SubmitFunc func(Task) error

// RunTasks runs the tasks that produce submits, within the limits of options, and returns the first error.
func RunTasks(parent context.Context, options Options, produce func(context.Context, SubmitFunc) error) error {
	group, ctx := errgroup.WithContext(parent)
	ctx, window := withTaskWindow(ctx, options.GetConcurrency())
	tasks := make(chan Task)
	inFlightBytes := semaphore.NewWeighted(maxInFlightBytes)
	for range options.GetConcurrency() {
		group.Go(func() error {
			for next := range tasks {
				taskCtx, cancel := context.WithTimeout(ctx, options.GetTimeout())
				err := next.Run(taskCtx)
				cancel()
				if err != nil {
					return err
				}
				window.releaseSlot()
				inFlightBytes.Release(int64(next.ValueBytes))
			}
			return nil
		})
	}
	limiter := NewRateLimiter(options.RecordsPerSecond)
	group.Go(func() error {
		defer close(tasks)
		return produce(ctx, func(next Task) error {
			if err := limiter.Wait(ctx); err != nil {
				return err
			}
			if err := inFlightBytes.Acquire(ctx, int64(next.ValueBytes)); err != nil {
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

// NewRateLimiter allows a burst of 10 ms of records, because timers are coarser than one record at high rates.
func NewRateLimiter(recordsPerSecond float64) *rate.Limiter {
	if recordsPerSecond == 0 {
		return rate.NewLimiter(rate.Inf, 0)
	}
	return rate.NewLimiter(rate.Limit(recordsPerSecond), 1+int(min(recordsPerSecond/100, DefaultConcurrency)))
}
