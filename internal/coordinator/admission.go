package coordinator

import (
	"context"
	"fmt"
	"time"

	"pickett.example/maskstore/internal/clock"
)

const (
	// maxOperationCount bounds one coordinator's concurrent operations, and so its memory.
	maxOperationCount = 1 << 14
	// slotCount bounds the operations that have requests in flight and have not needed a retry.
	// Further ones wait here, at no cost to the servers, whose queues would otherwise
	// grow until retries and expired acknowledgements multiply the load.
	slotCount = 512
	// maxQueueTime bounds the wait for a slot or for another read.
	maxQueueTime = time.Second

	// batchingOperationCount is the number of concurrent operations from which they start in batches.
	batchingOperationCount = 4
	// saturatedOperationCount is the number from which a client trades latency for throughput. For example,
	// a read then waits for the same record's read in flight, and shares the next one.
	saturatedOperationCount = 32
)

var (
	errTooManyOperations = fmt.Errorf("client is overloaded: %d operations are in progress", maxOperationCount)
	errNoSlot            = fmt.Errorf("client is overloaded: %d earlier operations still await their replies", slotCount)
)

// admit completes t and counts the operation in operationCount, unless it returns an error.
func (c *Coordinator) admit(ctx context.Context, t *task) error {
	t.coordinator = c
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		t.deadline = clock.Now() + DefaultTimeout
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if err := c.ensureMapConfirmed(ctx, 0); err != nil {
		return err
	}
	operationCount := c.batcher.operationCount.Add(1)
	if operationCount > maxOperationCount {
		c.batcher.operationCount.Add(-1)
		return errTooManyOperations
	}
	t.isBatched = operationCount >= batchingOperationCount
	t.isShareable = t.isShareable && t.isBatched
	t.isSaturated = operationCount >= saturatedOperationCount
	t.mayWait = t.isSaturated
	return nil
}

// acquireSlot takes a slot, which the caller's execution then owns.
func (c *Coordinator) acquireSlot(ctx context.Context) error {
	select {
	case c.slots <- struct{}{}:
		return nil
	default:
	}
	timer := newQueueTimer(ctx)
	defer timer.Stop()
	select {
	case c.slots <- struct{}{}:
		return nil
	case <-timer.C:
		return errNoSlot
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (e *execution) releaseSlot() {
	if e.hasSlot {
		e.hasSlot = false
		<-e.coordinator.slots
	}
}

// newQueueTimer returns a timer that leaves an operation at least half of its time for its own requests.
func newQueueTimer(ctx context.Context) *time.Timer {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return time.NewTimer(min(maxQueueTime, time.Until(deadline)/2))
	}
	return time.NewTimer(maxQueueTime)
}
