package engine

import "pickett.example/maskstore/internal/util/prefetch"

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
		prefetch.LoadValue(e)
	case !e.hasReplies:
		prefetch.LoadValue(e.operationState)
	}
	j.mutex.Unlock()
}
