package server

import (
	"sync"
	"sync/atomic"
)

// unflushedList holds the responders whose replies were queued outside their read batch, such as by a group commit.
type unflushedList[R Responder] struct {
	hasEntries atomic.Bool // spares most batches the mutex
	mutex      sync.Mutex
	responders []R
}

func (l *unflushedList[R]) add(responder R) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.responders = append(l.responders, responder)
	l.hasEntries.Store(true)
}

// take empties the list.
func (l *unflushedList[R]) take() []R {
	if !l.hasEntries.Load() {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	responders := l.responders
	l.responders = nil
	l.hasEntries.Store(false)
	return responders
}
