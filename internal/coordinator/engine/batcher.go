package engine

import (
	"time"

	"pickett.example/maskstore/internal/util/prefetch"
)

// This file starts a client's concurrent jobs together, so that each server gets one write system
// call for all of them.
//
// The first caller to submit an operation leads the batch. If the client is busy, the leader yields
// once, which lets the callers that are ready to run join. On an idle processor the yield returns
// at once. A timer leads instead only when requests already queue. See journal/client-batching.md.

const (
	// A queueing delay below minBatchDelay is ordinary jitter.
	minBatchDelay = 2 * time.Millisecond
	maxBatchDelay = 10 * time.Millisecond
	// A batch stays open for foreignDelayFactor times the excess of the foreign delay over minBatchDelay, if that is longer.
	foreignDelayFactor   = 4
	maxForeignBatchDelay = 30 * time.Millisecond
)

// requestFlush lets the requests that replies caused, such as a write's Store and Commit,
// travel with the next batch if that is about to start or the client is saturated.
func (s *scheduler) requestFlush() {
	if !s.hasLeader.Load() {
		s.mutex.Lock()
		s.leadBatchAndUnlock(false)
	}
}

// leadBatchAndUnlock sees to a call of startBatch, if there is anything to send.
func (s *scheduler) leadBatchAndUnlock(yields bool) {
	if len(s.batch)+len(s.unflushed) == 0 || s.hasLeader.Swap(true) {
		s.mutex.Unlock()
		return
	}
	delay := s.getBatchDelayLocked()
	switch {
	case delay == 0:
	case s.batchTimer == nil:
		s.batchTimer = s.engine.options.Clock.AfterFunc(delay, s.boundStartBatch)
	default:
		s.batchTimer.Reset(delay)
	}
	s.mutex.Unlock()
	switch {
	case delay > 0:
	case yields:
		s.engine.options.Yield(s.boundStartBatch)
	default:
		s.startBatch()
	}
}

// getBatchDelayLocked returns how long a batch stays open. Requests that would only wait in a queue
// may as well wait here, where they share system calls, so it follows the queueing delay.
func (s *scheduler) getBatchDelayLocked() time.Duration {
	delay := time.Duration(s.queueingDelay.Load())
	if delay < minBatchDelay || s.operationCount < s.limits.SaturationCount {
		return 0
	}
	if len(s.queue) > 0 { // The slots bound the batch, and a longer delay would only keep them idle.
		return min(delay, maxBatchDelay)
	}
	return max(min(delay, maxBatchDelay), min(foreignDelayFactor*(s.foreign.delay-minBatchDelay), maxForeignBatchDelay))
}

// startBatch starts the jobs that have a slot, and writes the queued requests of every server.
func (s *scheduler) startBatch() {
	s.mutex.Lock()
	s.hasLeader.Store(false)
	if batch := s.batch; len(batch) > 0 {
		s.batch, s.spare = s.spare, nil
		prefetchJobs(batch)
		for _, j := range batch {
			j.isStarted = true
			j.updateDeadlinesLocked()
		}
		s.mutex.Unlock()
		now := s.engine.options.Clock.Now()
		for _, j := range batch {
			j.start(now)
		}
		clear(batch)
		s.mutex.Lock()
		if s.operationCount >= s.limits.SaturationCount {
			s.foreign.recordBatch(now, s.engine.options.Clock.Now())
		}
		s.spare = batch[:0]
	}
	var buffer [32]*server
	unflushed, hasMoreJobs := append(buffer[:0], s.unflushed...), len(s.batch) > 0
	s.unflushed = s.unflushed[:0]
	s.mutex.Unlock()
	for _, server := range unflushed {
		server.isUnflushed.Store(false)
		server.peer.Flush()
	}
	if hasMoreJobs { // a job that ended at its start has passed on its slot
		s.requestFlush()
	}
}

// prefetchJobs requires the scheduler's mutex. The callers have created the jobs on other cores.
func prefetchJobs(jobs []*job) {
	for _, j := range jobs {
		prefetch.LoadValue(j)
	}
	for _, j := range jobs {
		for _, o := range j.operations {
			prefetch.LoadValue(&o.Deadline)
		}
	}
}

// markUnflushed records that a request was queued for server. The caller must see to a requestFlush.
func (s *scheduler) markUnflushed(server *server) {
	if !server.isUnflushed.Load() && !server.isUnflushed.Swap(true) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.unflushed = append(s.unflushed, server)
	}
}
