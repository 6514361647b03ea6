package coordinator

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	// A queueing delay below minBatchDelay is ordinary jitter.
	minBatchDelay = 2 * time.Millisecond
	maxBatchDelay = 10 * time.Millisecond
)

// batcher starts a client's concurrent operations together, so that each server gets one write
// system call for all of them, and reads of one record share their requests.
//
// The first caller to submit an operation leads the batch. If the client is busy, the leader yields
// once, which lets the callers that are ready to run join. On an idle processor the yield returns
// at once. The leader sleeps instead only when requests already queue. See journal/client-batching.md.
type batcher struct {
	operationCount atomic.Int64 // the client's operations in progress
	queueingDelay  atomic.Int64 // the latest plan's round-trip time above the lowest seen
	hasLeader      atomic.Bool  // written under mutex

	mutex       sync.Mutex
	submitted   []*execution
	spare       []*execution
	batchNumber uint64                       // of the batch that has not started
	reads       map[wire.RecordID]*execution // each record's latest unfinished shareable read
	unflushed   []*server
}

// sharedRead passes one read's result to the reads that joined it.
type sharedRead struct {
	done         chan struct{}
	isSuccessful bool
	result       register.ReadResult // Value is read-only
	trace        Trace
}

// wait reports whether the read succeeded. That read ends with its own caller's context,
// so wait gives up early enough for a joined read to try by itself and explain its own failure.
func (s *sharedRead) wait(ctx context.Context) bool {
	timer := newQueueTimer(ctx)
	defer timer.Stop()
	select {
	case <-s.done:
		return s.isSuccessful
	case <-timer.C:
	case <-ctx.Done():
	}
	return false
}

// submit adds e to the next batch, unless it returns another read of the same record instead.
// If isJoined, that read has not sent a request yet, so its result is also valid for e.
// Otherwise e may only wait for it, and be submitted again with the other reads that waited.
func (b *batcher) submit(e *execution) (shared *sharedRead, isJoined bool) {
	if !e.isBatched {
		e.start(clock.Now())
		b.flush()
		return nil, false
	}
	b.mutex.Lock()
	if e.isShareable {
		if other := b.reads[e.record]; other != nil && (other.batchNumber == b.batchNumber || e.mayWait) {
			defer b.mutex.Unlock()
			if other.shared == nil {
				other.shared = &sharedRead{done: make(chan struct{})}
			}
			return other.shared, other.batchNumber == b.batchNumber
		}
		b.reads[e.record], e.batchNumber = e, b.batchNumber
	}
	b.submitted = append(b.submitted, e)
	isLeader := !b.hasLeader.Swap(true)
	b.mutex.Unlock()
	if isLeader {
		b.leadBatch()
	}
	return nil, false
}

// leadBatch lets other operations and requests join the batch, and then starts it.
func (b *batcher) leadBatch() {
	if delay := b.getBatchDelay(); delay > 0 {
		time.Sleep(delay)
	} else {
		runtime.Gosched()
	}
	b.startBatch()
}

// getBatchDelay returns how long a batch stays open. Requests that would only wait in a queue
// may as well wait here, where they share system calls, so it follows the queueing delay.
func (b *batcher) getBatchDelay() time.Duration {
	delay := time.Duration(b.queueingDelay.Load())
	if delay < minBatchDelay || b.operationCount.Load() < saturatedOperationCount {
		return 0
	}
	return min(delay, maxBatchDelay)
}

func (b *batcher) startBatch() {
	b.mutex.Lock()
	batch := b.submitted
	b.submitted, b.spare = b.spare, nil
	b.batchNumber++
	b.hasLeader.Store(false)
	b.mutex.Unlock()
	now := clock.Now()
	for _, e := range batch {
		e.start(now)
	}
	b.flush()
	clear(batch)
	b.mutex.Lock()
	b.spare = batch[:0]
	b.mutex.Unlock()
}

// withdraw ends the sharing of the read e, and returns what its followers wait for, if it has any.
func (b *batcher) withdraw(e *execution) *sharedRead {
	if !e.isShareable {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.reads[e.record] == e {
		delete(b.reads, e.record)
	}
	return e.shared
}

// markUnflushed records that a request was queued for s. The caller must see to a flush.
func (b *batcher) markUnflushed(s *server) {
	if !s.isUnflushed.Load() && !s.isUnflushed.Swap(true) {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.unflushed = append(b.unflushed, s)
	}
}

// flush writes the queued requests of every marked server.
func (b *batcher) flush() {
	var buffer [32]*server
	b.mutex.Lock()
	servers := append(buffer[:0], b.unflushed...)
	b.unflushed = b.unflushed[:0]
	b.mutex.Unlock()
	for _, s := range servers {
		s.isUnflushed.Store(false)
		s.peer.Flush()
	}
}

// requestFlush lets the requests that replies caused, such as a
// write's Store and Commit, travel with the next batch if that is about to start or the client is saturated.
func (b *batcher) requestFlush() {
	switch {
	case b.hasLeader.Load():
	case b.getBatchDelay() == 0:
		b.flush()
	default:
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if len(b.unflushed) > 0 && !b.hasLeader.Swap(true) {
			go b.leadBatch()
		}
	}
}
