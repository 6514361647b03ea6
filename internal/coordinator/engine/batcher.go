package engine

import (
	"slices"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/transport/rpc"
	"pickett.example/maskstore/internal/util/clock"
	"pickett.example/maskstore/internal/util/prefetch"
)

// This file starts a client's concurrent jobs together, so that each server gets one write system call for all of them.
//
// The first caller to submit an operation leads the batch. If the client is busy, the leader yields once, which lets
// the callers that are ready to run join. On an idle processor the yield returns at once. See journal/client-batching.md.
//
// A saturated client whose servers are near, or whose requests queue anyway, works in rounds. From the start of a batch
// until its lookups are answered, all replies, ticks and new calls wait. One goroutine then delivers the replies, runs
// the ticks, yields to the callers that have finished, and starts the next batch. See journal/client-rounds.md.

// roundPhase says who leads the next batch.
type roundPhase uint32

const (
	noRound     roundPhase = iota // the next caller, unless hasLeader is set
	roundOpen                     // the goroutine that finds the round complete, or its timer
	roundEnding                   // that goroutine, which has begun
)

// batcher is the scheduler's state of this file. The scheduler's mutex guards its changes.
type batcher struct {
	hasLeader    atomic.Bool // a call of startBatch is due
	batch, spare []*job      // have a slot
	unflushed    []*server

	round        rpc.Round
	phase        atomic.Uint32 // a roundPhase
	roundTimeout atomic.Int64  // of the latest saturated plan
	roundCount   atomic.Uint32
	roundTimer   clock.Timer
	awaited      []*server // by the open round
	batchReads   readBatch
	dueJobs      []*job // their timers have fired during the round

	boundStartBatch, boundEndRound func() // allocated once
}

func (s *scheduler) getPhase() roundPhase { return roundPhase(s.phase.Load()) }

// requestFlush lets the requests that replies caused, such as a write's Store and Commit, travel
// with the next batch if that is about to start or a round is open. It ends a round that is complete.
func (s *scheduler) requestFlush() {
	if !s.hasLeader.Load() {
		s.mutex.Lock()
		s.leadBatchAndUnlock(false)
	} else {
		s.endRoundIfComplete()
	}
}

func (s *scheduler) endRoundIfComplete() {
	if s.getPhase() == roundOpen && s.round.IsComplete() {
		s.endRound()
	}
}

// leadBatchAndUnlock sees to a call of startBatch, if there is anything to send.
func (s *scheduler) leadBatchAndUnlock(yields bool) {
	isLeader := !s.hasLeader.Load() && len(s.batch)+len(s.unflushed) > 0
	if isLeader {
		s.hasLeader.Store(true)
	}
	s.mutex.Unlock()
	switch {
	case !isLeader:
		s.endRoundIfComplete()
	case yields:
		s.engine.options.Yield(s.boundStartBatch)
	default:
		s.startBatch()
	}
}

// endRound does nothing unless the round is open. A late timer may end the next round early.
func (s *scheduler) endRound() {
	if !s.phase.CompareAndSwap(uint32(roundOpen), uint32(roundEnding)) {
		return
	}
	s.roundCount.Add(1)
	s.recordRoundMisses()
	s.deliverRound()
	s.engine.options.Yield(s.boundStartBatch)
}

// deliverRound runs the ticks last, so that no job hedges for a reply that has arrived.
func (s *scheduler) deliverRound() {
	s.mutex.Lock()
	dueJobs := s.dueJobs
	s.dueJobs = nil
	s.mutex.Unlock()
	s.round.Deliver(&s.batchReads)
	for _, j := range dueJobs {
		j.runTimer()
	}
}

// deferTimer reports whether the end of the current round will call j.runTimer.
func (s *scheduler) deferTimer(j *job) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.getPhase() == noRound {
		return false
	}
	s.dueJobs = append(s.dueJobs, j)
	return true
}

// startBatch starts the jobs that have a slot, and writes the queued requests of every server.
func (s *scheduler) startBatch() {
	s.mutex.Lock()
	timeout := s.getRoundTimeoutLocked()
	leadsRounds := s.getPhase() == roundEnding || timeout > 0
	if leadsRounds {
		s.phase.Store(uint32(roundEnding))
		s.round.SetOpen(true)
	}
	s.hasLeader.Store(leadsRounds) // Otherwise the next batch may start on another core meanwhile.
	s.startJobsLocked(leadsRounds, timeout > 0)
	var buffer [32]*server
	unflushed := append(buffer[:0], s.unflushed...)
	s.unflushed = s.unflushed[:0]
	hasRound := leadsRounds && s.openRoundLocked(unflushed, timeout)
	hasMoreJobs := len(s.batch) > 0 // A job that ended at its start has passed on its slot.
	s.mutex.Unlock()
	for _, server := range unflushed {
		server.isAwaited.Store(false)
		server.isUnflushed.Store(false)
		server.peer.Flush()
	}
	switch {
	case hasRound:
	case leadsRounds:
		s.leaveRounds()
		s.requestFlush()
	case hasMoreJobs:
		s.requestFlush()
	}
}

// startJobsLocked releases the mutex meanwhile. The batch's reads precede its writes, whose values would delay them.
func (s *scheduler) startJobsLocked(leadsRounds, batchesReads bool) {
	batch := s.batch
	if len(batch) == 0 && !leadsRounds {
		return
	}
	s.batch, s.spare = s.spare, nil
	prefetchJobs(batch)
	now := s.engine.options.Clock.Now()
	for _, j := range batch {
		j.isStarted, j.startedAt = true, now
		j.updateDeadlinesLocked()
	}
	batchesReads = batchesReads && now >= s.window.limitedUntil
	s.mutex.Unlock()
	remaining := batch
	if batchesReads {
		remaining = slices.DeleteFunc(batch, func(j *job) bool { return s.batchReads.tryStart(now, j) })
	}
	if leadsRounds {
		s.batchReads.sendFrames(now)
	}
	for _, j := range remaining {
		j.start(now)
	}
	clear(remaining)
	s.mutex.Lock()
	s.spare = batch[:0]
}

// openRoundLocked reports whether the requests to unflushed begin a round. Stores alone do not, because they wait for a disk.
// A round that awaits no request, and only continues the reads of earlier ones, ends with the next reply or call.
func (s *scheduler) openRoundLocked(unflushed []*server, timeout time.Duration) (isOpen bool) {
	hasReads := len(s.batchReads.activeSlots) > 0
	if isAwaiting := timeout > 0 && s.awaitServers(unflushed); !isAwaiting && !hasReads {
		return false
	}
	s.phase.Store(uint32(roundOpen))
	timeout = max(timeout, minRoundTimeout)
	if s.round.IsComplete() && (s.round.HasReplies() || len(s.batch) > 0) {
		timeout = 0
	}
	if s.roundTimer == nil {
		s.roundTimer = s.engine.options.Clock.AfterFunc(timeout, s.boundEndRound)
	} else {
		s.roundTimer.Reset(timeout)
	}
	return true
}

// leaveRounds delivers what has been held since the last round ended.
func (s *scheduler) leaveRounds() {
	s.round.SetOpen(false)
	s.phase.Store(uint32(noRound))
	s.deliverRound()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasLeader.Store(false)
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
func (s *scheduler) markUnflushed(server *server, isAwaited bool) {
	if isAwaited && !server.isAwaited.Load() {
		server.isAwaited.Store(true)
	}
	if !server.isUnflushed.Load() && !server.isUnflushed.Swap(true) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.unflushed = append(s.unflushed, server)
	}
}
