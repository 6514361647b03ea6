package engine

import (
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/util/prefetch"
)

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
	case !j.engine.scheduler.isLoadedInRound(e):
		e.prefetchOperation()
	}
	j.mutex.Unlock()
}

func (e *execution) prefetchOperation() {
	switch operation := e.operation.(type) {
	case *register.Read:
		prefetch.LoadValue(operation)
	case *register.Prepare:
		prefetch.LoadValue(operation)
	case *register.Store:
		prefetch.LoadValue(operation)
	}
}

// isLoadedInRound reports whether an earlier reply of the round that is ending has loaded the operation of e.
func (s *scheduler) isLoadedInRound(e *execution) bool {
	previous := e.prefetchedRound
	e.prefetchedRound = s.roundCount.Load()
	return previous == e.prefetchedRound && s.getPhase() == roundEnding
}
