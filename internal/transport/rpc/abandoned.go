package rpc

import (
	"fmt"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// This file lets a client take back the memory and the link from requests whose replies nobody awaits,
// such as the last copies of a finished write. See journal/abandoned-transfers.md.

// abandonmentGracePeriod is how long an abandoned request may delay a running operation.
const abandonmentGracePeriod = 2 * time.Second

// ErrAbandoned closes a connection whose current transfer cannot be interrupted in another way.
var ErrAbandoned = fmt.Errorf("%w: no operation awaits its transfer", ErrClosed)

// AbandonableHandler is a ReplyHandler that may stop waiting. It may then get no call for its unanswered requests.
type AbandonableHandler interface {
	ReplyHandler
	// GetAbandonmentTime returns when the handler stopped waiting, or 0. It takes no lock.
	GetAbandonmentTime() time.Duration
}

// RequestQueue is implemented by a Link that buffers messages. Its methods call isAwaited only before they return.
type RequestQueue interface {
	// CountAbandonedBytes returns the size of the unsent requests and partial replies whose IDs fail isAwaited.
	CountAbandonedBytes(isAwaited func(id uint64) bool) int
	// DiscardAbandoned removes those of these requests whose transmission has not begun, and returns their IDs.
	DiscardAbandoned(isAwaited func(id uint64) bool) (ids []uint64)
}

// getAbandonmentTime returns 0 unless c is waiting for a handler that has stopped waiting.
func (c *call) getAbandonmentTime() time.Duration {
	if handler, isAbandonable := c.handler.(AbandonableHandler); isAbandonable && c.state == callWaiting {
		return handler.GetAbandonmentTime()
	}
	return 0
}

func (p *Peer) isAwaitedLocked(id uint64) bool {
	c := p.calls.findCall(id)
	return c != nil && c.state != callTimedOut && c.getAbandonmentTime() == 0
}

func (r receiver) IsAwaited(id uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isAwaitedLocked(id)
}

// CountAbandonedBytes returns the memory that the Link holds for requests whose replies nobody awaits.
func (p *Peer) CountAbandonedBytes() int {
	queue, hasQueue := p.Link.(RequestQueue)
	if !hasQueue {
		return 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return queue.CountAbandonedBytes(p.isAwaitedLocked)
}

// DiscardAbandoned frees that memory, except for the transfers in progress, which only Abort ends.
func (p *Peer) DiscardAbandoned() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.discardAbandonedLocked()
}

func (p *Peer) discardAbandonedLocked() {
	queue, hasQueue := p.Link.(RequestQueue)
	if !hasQueue {
		return
	}
	for _, id := range queue.DiscardAbandoned(p.isAwaitedLocked) {
		if c := p.calls.findCall(id); c != nil {
			p.setStateLocked(c, callFree)
		}
	}
}

// PreemptAbandoned clears the Link for handler, which has stalled, if an abandoned Store has outlasted abandonmentGracePeriod.
func (p *Peer) PreemptAbandoned(now time.Duration, handler ReplyHandler) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if overdueID, _ := p.findOverdueStoresLocked(now); overdueID == 0 {
		return
	}
	p.discardAbandonedLocked()
	// The remaining Stores are in transmission, or in the kernel's buffer.
	overdueID, overdueBytes := p.findOverdueStoresLocked(now)
	isDownloading := p.timeouts.stoppedAt != 0
	if overdueBytes <= wire.MaxSmallValueBytes || isDownloading {
		return
	}
	isBlocked := false
	for index := range p.calls.slots {
		c := &p.calls.slots[index]
		if c.state != callWaiting || c.getAbandonmentTime() != 0 {
			continue
		}
		if c.largeBytes > 0 { // An awaited upload would have to start again.
			return
		}
		isBlocked = isBlocked || (c.handler == handler && c.id > overdueID && now-c.queuedAt >= StallTime)
	}
	if isBlocked {
		p.Abort(ErrAbandoned)
	}
}

// findOverdueStoresLocked returns the highest ID of the unanswered Stores that were abandoned
// over abandonmentGracePeriod ago, or 0, and the total size of their large values.
func (p *Peer) findOverdueStoresLocked(now time.Duration) (highestID uint64, largeBytes int) {
	for index := range p.calls.slots {
		c := &p.calls.slots[index]
		if abandonedAt := c.getAbandonmentTime(); c.kind == wire.KindStore && abandonedAt != 0 && now-abandonedAt >= abandonmentGracePeriod {
			highestID = max(highestID, c.id)
			largeBytes += int(c.largeBytes)
		}
	}
	return highestID, largeBytes
}
