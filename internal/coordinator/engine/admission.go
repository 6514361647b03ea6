package engine

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// Limits are the numbers of concurrent operations at which a client changes its behavior.
type Limits struct {
	// From BatchingCount, operations start in batches, and reads of one record in a batch share a job.
	BatchingCount int
	// From SaturationCount, the client trades latency for throughput. For example, a read
	// then waits for the same record's read in flight, and shares the next one.
	SaturationCount int
	// SlotCount bounds the jobs that have requests in flight and have not needed a retry. Further
	// ones wait in the client, at no cost to the servers, whose queues would otherwise grow until
	// retries and expired acknowledgements multiply the load.
	SlotCount int
	// Above MaxCount, operations are refused, which bounds the client's memory.
	MaxCount int
	// RoundTimeout, unless 0, gives a saturated client rounds and batched reads on any network. The simulator sets it.
	RoundTimeout time.Duration
}

// DefaultLimits are those of a real client. See journal/client-batching.md.
var DefaultLimits = Limits{BatchingCount: 4, SaturationCount: 32, SlotCount: 512, MaxCount: 1 << 14}

const (
	// maxQueueTime bounds the wait for a slot, and so the time for which an overload outlasts its cause.
	maxQueueTime = time.Second
	// maxWithholdingTime bounds the wait for a slot that is free. It is far above that wait at the peak load.
	maxWithholdingTime = 100 * time.Millisecond
	// slowJobTime shows congestion. A read waits for the same record's read that has taken this long, and shares the next.
	slowJobTime = 100 * time.Millisecond
)

var (
	errTooManyOperations = wrapUnavailable(fmt.Errorf("%w: too many operations are in progress", register.ErrOverloaded))
	errNoSlot            = wrapUnavailable(fmt.Errorf("%w: earlier operations took over %v", register.ErrOverloaded, maxQueueTime))
	errTooLate           = wrapUnavailable(fmt.Errorf("%w: %w: less time is left than recent operations needed", register.ErrOverloaded, context.DeadlineExceeded))
	errExpired           = wrapUnavailable(context.DeadlineExceeded)
)

// scheduler decides when each operation starts. A job passes through these states:
//
//	behind another read of its record (optional) -> queue -> batch -> started
//
// This file has the first two transitions, and batcher.go has the last.
type scheduler struct {
	engine        *Engine
	limits        Limits
	queueingDelay atomic.Int64 // the latest plan's round-trip time above rpc.Health.MinRoundTrip
	batcher

	mutex          sync.Mutex // also guards the fields of each job that say so
	operationCount int
	jobCount       uint64
	freeSlotCount  int
	reads          map[wire.RecordID]*job // each record's latest unfinished shareable read
	queue          []*job                 // wait for a slot; an entry counts only while its job isQueued
	activity       activityMeter
	deadlines      deadlineFilter
	window         congestionWindow
}

func (s *scheduler) submit(o *Operation) {
	s.mutex.Lock()
	if o.Deadline <= o.calledAt {
		o.followCallerDeadline(o.calledAt)
	}
	switch {
	case s.operationCount >= s.limits.MaxCount:
		s.mutex.Unlock()
		o.fail(errTooManyOperations)
	case o.Deadline <= o.calledAt:
		s.mutex.Unlock()
		o.fail(errExpired)
	case !s.isFeasibleLocked(o.calledAt, o):
		s.mutex.Unlock()
		o.fail(errTooLate)
	default:
		s.operationCount++
		s.assignJobLocked(o)
		s.leadBatchAndUnlock(s.operationCount >= s.limits.BatchingCount)
	}
}

// assignJobLocked lets a read share a job only if that has not started. Its requests are then
// sent after the read was called, which linearizability requires.
func (s *scheduler) assignJobLocked(o *Operation) {
	isShareable := o.isShareable()
	var latest *job
	if isShareable {
		latest = s.reads[o.Record]
	}
	if latest != nil && !latest.isStarted && latest.readOptions.MaxValueBytes == o.Read.MaxValueBytes {
		o.job, latest.operations = latest, append(latest.operations, o)
		return
	}
	j := newJob(s.engine, o)
	s.jobCount++
	j.number, j.load = s.jobCount, s.getLoadLocked(o.calledAt)
	s.engine.retries.Earn(o.calledAt, retryRefillPause, retryCapacityPerOperation*s.operationCount)
	if isShareable {
		s.reads[o.Record] = j
	}
	if latest != nil && latest.hasSlot && (j.load == loadSaturated || o.calledAt-latest.calledAt > slowJobTime) {
		latest.next = j
	} else {
		s.enqueueLocked(o.calledAt, j)
	}
}

func (s *scheduler) getLoadLocked(now time.Duration) load {
	switch isBusy := s.activity.recordStart(now); {
	case s.operationCount >= s.limits.SaturationCount:
		return loadSaturated
	case isBusy:
		return loadBusy
	}
	return loadIdle
}

// hasFreeSlotLocked offers only a quarter of the slots while requests wait in long queues. The path is
// then full, and more jobs in flight would only push each other's state out of the processor's cache.
// A longer route looks like such a queue, so a job that has waited for a withheld slot gets it.
func (s *scheduler) hasFreeSlotLocked(now time.Duration, j *job) bool {
	if time.Duration(s.queueingDelay.Load()) >= maxBatchDelay && j.mayWaitForWithheldSlot(now) {
		return s.freeSlotCount > s.limits.SlotCount*3/4
	}
	return s.freeSlotCount > 0
}

// mayWaitForWithheldSlot allows maxWithholdingTime, or a quarter of a shorter timeout.
func (j *job) mayWaitForWithheldSlot(now time.Duration) bool {
	if len(j.operations) == 0 {
		return false // Its entry must not hide the jobs behind it.
	}
	oldest := j.operations[0]
	return now-oldest.calledAt < min(maxWithholdingTime, (oldest.Deadline-oldest.calledAt)/4)
}

func (s *scheduler) enqueueLocked(now time.Duration, j *job) {
	if s.hasFreeSlotLocked(now, j) && !s.isHeldBackLocked(now, j) {
		s.assignSlotLocked(j)
		return
	}
	j.isQueued = true
	s.queue = append(s.queue, j)
}

func (s *scheduler) assignSlotLocked(j *job) {
	s.freeSlotCount--
	j.hasSlot, s.batch = true, append(s.batch, j)
}

// releaseSlotLocked lets the jobs that wait for j proceed. The caller must see to a requestFlush.
func (s *scheduler) releaseSlotLocked(now time.Duration, j *job) {
	if !j.hasSlot {
		return
	}
	j.hasSlot = false
	for s.freeSlotCount++; len(s.queue) > 0 && s.hasFreeSlotLocked(now, s.queue[0]) && !s.isHeldBackLocked(now, s.queue[0]); {
		if queued := s.dequeueLocked(now); queued != nil {
			s.assignSlotLocked(queued)
		}
	}
	if j.next != nil {
		s.enqueueLocked(now, j.next)
		j.next = nil
	}
}

// dequeueLocked removes the first entry from the queue, and returns its job unless that has nothing to start.
func (s *scheduler) dequeueLocked(now time.Duration) *job {
	j := s.queue[0]
	s.queue[0], s.queue = nil, s.queue[1:]
	if !j.isQueued {
		return nil
	}
	j.isQueued = false
	s.failOperationsLocked(j, func(o *Operation) error { return s.checkQueueTime(now, o) })
	if len(j.operations) > 0 {
		return j
	}
	return nil
}

func hasWaitedTooLong(now time.Duration, o *Operation) bool { return now-o.calledAt > o.Deadline-now }

// checkQueueTime runs when a slot has been released and o has left the queue. Withholding slots only saves
// CPU time, so it causes no refusal as long as the other free slots would suffice for o and the whole queue.
func (s *scheduler) checkQueueTime(now time.Duration, o *Operation) error {
	if now-o.calledAt > maxQueueTime || hasWaitedTooLong(now, o) {
		o.followCallerDeadline(now)
	}
	switch queueTime := now - o.calledAt; {
	case queueTime > maxQueueTime && 1+len(s.queue) > s.freeSlotCount-1:
		return errNoSlot
	case hasWaitedTooLong(now, o) || !s.isFeasibleLocked(now, o):
		return errTooLate
	}
	return nil
}

// failOperationsLocked fails and removes the operations of j for which getError returns an error.
func (s *scheduler) failOperationsLocked(j *job, getError func(*Operation) error) {
	j.operations = slices.DeleteFunc(j.operations, func(o *Operation) bool {
		err := getError(o)
		if err != nil {
			s.operationCount--
			o.fail(err)
		}
		return err != nil
	})
	if len(j.operations) == 0 {
		s.endSharingLocked(j)
	}
}

// transferReadsLocked moves the operations of j to a later job for the same read, and reports whether there
// is one. That job's result is valid for them too, so an outage leaves one backlogged read for each record.
func (s *scheduler) transferReadsLocked(j *job) bool {
	later := s.reads[j.record]
	if later == nil || !later.isStarted || later.number <= j.number || later.readOptions != j.readOptions || !j.isRead() {
		return false
	}
	for _, o := range j.operations {
		o.job = later
	}
	later.operations, j.operations = append(later.operations, j.operations...), nil
	return true
}

func (s *scheduler) getJob(o *Operation) *job {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return o.job
}

func (s *scheduler) endSharingLocked(j *job) {
	if len(s.reads) > 0 && s.reads[j.record] == j {
		delete(s.reads, j.record)
	}
}
