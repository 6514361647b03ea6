package engine

import "time"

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
	// On a local network, requests queue for a processor, and larger batches shorten that queue. So
	// a batch stays open localDelayFactor times as long for the queueing delay above minBatchDelay.
	localDelayFactor   = 4
	maxLocalBatchDelay = 40 * time.Millisecond
	// A batch closes early once it has fullBatchFactor times as many jobs as are in flight. Further
	// callers cannot be expected before those end, and the servers would run out of requests.
	fullBatchFactor = 3
)

// requestFlush lets the requests that replies caused, such as a write's Store and Commit,
// travel with the next batch if that is about to start or the client is saturated.
func (s *scheduler) requestFlush() {
	if leader(s.leader.Load()) != leaderGoroutine {
		s.mutex.Lock()
		s.leadBatchAndUnlock(false)
	}
}

// leader says what will call startBatch.
type leader uint32

const (
	leaderNone leader = iota
	leaderGoroutine
	leaderTimer
)

// leadBatchAndUnlock sees to a call of startBatch, if there is anything to send.
func (s *scheduler) leadBatchAndUnlock(yields bool) {
	isLeader := s.chooseLeaderLocked()
	s.mutex.Unlock()
	switch {
	case !isLeader:
	case yields:
		s.engine.options.Yield(s.boundStartBatch)
	default:
		s.startBatch()
	}
}

// chooseLeaderLocked reports whether the caller has to start the batch.
func (s *scheduler) chooseLeaderLocked() bool {
	switch leader(s.leader.Load()) {
	case leaderGoroutine:
		return false
	case leaderTimer:
		if !s.isBatchFullLocked() || !s.batchTimer.Stop() {
			return false
		}
	case leaderNone:
		if len(s.batch)+len(s.unflushed) == 0 {
			return false
		}
		if delay := s.getBatchDelayLocked(); delay > 0 && !s.isBatchFullLocked() {
			s.setBatchTimerLocked(delay)
			return false
		}
	}
	s.leader.Store(uint32(leaderGoroutine))
	return true
}

func (s *scheduler) setBatchTimerLocked(delay time.Duration) {
	s.leader.Store(uint32(leaderTimer))
	if s.batchTimer == nil {
		s.batchTimer = s.engine.options.Clock.AfterFunc(delay, s.boundStartBatch)
	} else {
		s.batchTimer.Reset(delay)
	}
}

// isBatchFullLocked counts a job whose next round waits for the batch as a part of it.
func (s *scheduler) isBatchFullLocked() bool {
	waitingCount := len(s.batch) + int(s.continuedCount.Load())
	inFlightCount := s.limits.SlotCount - s.freeSlotCount - waitingCount
	return waitingCount > 0 && waitingCount >= fullBatchFactor*inFlightCount
}

// getBatchDelayLocked returns how long a batch stays open. Requests that would only wait in a queue
// may as well wait here, where they share system calls, so it follows the queueing delay.
func (s *scheduler) getBatchDelayLocked() time.Duration {
	switch delay := time.Duration(s.queueingDelay.Load()); {
	case delay < minBatchDelay || s.operationCount < s.limits.SaturationCount:
		return 0
	case s.isLocal.Load():
		return min(minBatchDelay+localDelayFactor*(delay-minBatchDelay), maxLocalBatchDelay)
	default:
		return min(delay, maxBatchDelay)
	}
}

// recordRanking learns from the plan of a saturated client's job. The jobs of a batch mostly repeat one result.
func (s *scheduler) recordRanking(r *ranking) {
	if delay := int64(r.getQueueingDelay()); delay != s.queueingDelay.Load() {
		s.queueingDelay.Store(delay)
		s.isLocal.Store(r.isLocal())
	}
}

// startBatch starts the jobs that have a slot, and writes the queued requests of every server.
func (s *scheduler) startBatch() {
	s.mutex.Lock()
	s.leader.Store(uint32(leaderNone))
	s.continuedCount.Store(0)
	if batch := s.batch; len(batch) > 0 {
		s.batch, s.spare = s.spare, nil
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

// markUnflushed records that a request was queued for server. The caller must see to a requestFlush.
func (s *scheduler) markUnflushed(server *server) {
	if !server.isUnflushed.Load() && !server.isUnflushed.Swap(true) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.unflushed = append(s.unflushed, server)
	}
}
