package rpc

import "pickett.example/maskstore/internal/util/prefetch"

// PrefetchDepth is the length of the longest chain of pointers that a Prefetcher follows.
const PrefetchDepth = 3

// Prefetcher is a ReplyHandler that can load its state into the processor's cache before a batch of replies.
type Prefetcher interface {
	// Prefetch loads the memory that is depth pointers away from the handler. The calls for the lower depths have
	// preceded it. The Peer's mutex is held, so it must not wait for a lock.
	Prefetch(depth int)
}

// PrefetchCalls makes one pass for each link of the chain, so that the cache misses of all calls overlap.
func (r receiver) PrefetchCalls(ids []uint64) {
	if !r.round.isOpen.Load() { // Otherwise another core will handle the replies.
		r.prefetchCalls(ids)
	}
}

func (r receiver) prefetchCalls(ids []uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.prefetchSlotsLocked(ids)
	for depth := range PrefetchDepth {
		for _, id := range ids {
			if c := r.calls.findCall(id); c != nil {
				if handler, isPrefetcher := c.handler.(Prefetcher); isPrefetcher {
					handler.Prefetch(depth)
				}
			}
		}
	}
}

func (r receiver) prefetchSlotsLocked(ids []uint64) {
	for _, id := range ids {
		if index := int(id % maxCallCount); index < len(r.calls.slots) {
			prefetch.LoadValue(&r.calls.slots[index])
		}
	}
}
