package engine

import "pickett.example/maskstore/internal/util/prefetch"

// heldReplyBytes covers the frame of a usual reply without its value.
const heldReplyBytes = 192

// Prefetch implements rpc.Prefetcher.
func (j *job) Prefetch(depth int) {
	if depth == 0 {
		prefetch.LoadValue(j)
		return
	}
	if !j.mutex.TryLock() {
		return
	}
	switch e := j.execution; {
	case e == nil:
	case depth == 1:
		prefetch.LoadValue(&e.flat.flatReplies)
	case e.flat.phase != phaseSuspended:
		prefetch.LoadValue(&e.executionProgress)
		prefetch.LoadValue(e.operationState)
	case e.flat.awaitedCount > 1:
		prefetch.LoadCapacity(e.flat.frames, heldReplyBytes)
	default: // The reply resumes the operation.
		prefetch.LoadValue(e)
		prefetch.LoadSlice(e.flat.value, heldReplyBytes)
	}
	j.mutex.Unlock()
}
