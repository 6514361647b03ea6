package limits

import (
	"sync"
	"time"
)

// This file takes memory back from requests that make no progress while others wait for it.

// A caller that blocks another must transfer ChunkBytes within TransferTimeout.
const (
	ChunkBytes      = 128 << 10
	TransferTimeout = 2 * time.Second
)

const (
	// An operation is stalled once it has taken minStallDuration, plus stallDurationPerByte (8 Mbit/s) for
	// its reservation, and also stallDurationRatio times as long as the recent successful operations of its class.
	minStallDuration     = 500 * time.Millisecond
	stallDurationPerByte = time.Microsecond
	stallDurationRatio   = 4
	// durationSampleCount is the number of operations over which a pool's typicalDuration is a moving average.
	durationSampleCount = 8

	pollInterval = 250 * time.Millisecond
)

// WatchTransfer watches the transfer of one chunk until stop is called. It calls interrupt once
// the chunk is overdue and another request waits for memory that r holds.
func (r *Request) WatchTransfer(interrupt func()) (stop func()) {
	return startWatch(TransferTimeout, interrupt, func() bool {
		r.memory.mutex.Lock()
		defer r.memory.mutex.Unlock()
		r.isCutOff = r.isCutOff || r.isBlockingOthersLocked()
		return r.isCutOff
	})
}

func (r *Request) isBlockingOthersLocked() bool {
	holdsSharedMemory := false
	isAnyOtherWaiting := false
	for class := range ClassCount {
		p := &r.memory.pools[class]
		isHolder := r.reservedBytes[class] > 0
		isOtherWaiting := p.hasWaiterOtherThan(r)
		if isHolder && isOtherWaiting {
			return true
		}
		holdsSharedMemory = holdsSharedMemory || (isHolder && p.reservedBytes > class.GuaranteedBytes())
		isAnyOtherWaiting = isAnyOtherWaiting || isOtherWaiting
	}
	return holdsSharedMemory && isAnyOtherWaiting
}

func (p *pool) hasWaiterOtherThan(r *Request) bool {
	for element := p.waiters.Front(); element != nil; element = element.Next() {
		if element.Value.(*waiter).reservation.request != r {
			return true
		}
	}
	return false
}

// WatchOperation watches the operation on the cluster for which r holds memory, until stop is called. It calls interrupt
// if the operation is stalled, as one without a quorum is, while others wait for memory that its request holds. Stalled operations that
// fit in half of the class's guaranteed part, with their batches, are never interrupted, so that some finish even if all are merely slow.
func (r *Reservation) WatchOperation(interrupt func()) (stop func(hasResult bool)) {
	m := r.request.memory
	startedAt := time.Now()
	var protected Amount
	stopWatch := startWatch(minStallDuration, interrupt, func() bool {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if protected.Bytes > 0 || time.Since(startedAt) < r.getStallDurationLocked() {
			return false
		}
		p := &m.pools[r.amount.Class]
		heldBytes := r.amount.Bytes + r.request.reservedBytes[Batch] + r.request.reservedBytes[BatchWindow]
		if p.protectedBytes == 0 || p.protectedBytes+heldBytes <= r.amount.Class.GuaranteedBytes()/2 {
			protected = Amount{Class: r.amount.Class, Bytes: heldBytes}
			p.protectedBytes += protected.Bytes
			return false
		}
		blocksBatch := r.request.reservedBytes[Batch] > 0 && m.pools[Batch].waiters.Len() > 0
		return p.waiters.Len() > 0 || blocksBatch
	})
	return func(hasResult bool) {
		stopWatch()
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.pools[protected.Class].protectedBytes -= protected.Bytes
		if p := &m.pools[r.amount.Class]; hasResult {
			p.typicalDuration += (time.Since(startedAt) - p.typicalDuration) / durationSampleCount
		}
	}
}

func (r *Reservation) getStallDurationLocked() time.Duration {
	typicalDuration := r.request.memory.pools[r.amount.Class].typicalDuration
	return max(minStallDuration+time.Duration(r.amount.Bytes)*stallDurationPerByte, stallDurationRatio*typicalDuration)
}

// startWatch polls shouldInterrupt after delay, and calls interrupt once that returns true. Neither runs after stop has returned.
func startWatch(delay time.Duration, interrupt func(), shouldInterrupt func() bool) (stop func()) {
	var mutex sync.Mutex
	var timer *time.Timer // nil after stop
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(delay, func() {
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case timer == nil:
		case shouldInterrupt():
			interrupt()
		default:
			timer.Reset(pollInterval)
		}
	})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		timer.Stop()
		timer = nil
	}
}
