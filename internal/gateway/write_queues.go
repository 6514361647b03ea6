package gateway

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// writeQueues admits one write at a time for each writeQueueKey. The cluster would serialize these writes
// anyway, and one that waits here holds no operation and no part of the write budget.
type writeQueues struct {
	mutex  sync.Mutex
	queues map[writeQueueKey]*writeQueue
}

type writeQueueKey struct {
	recordKey string
	isLarge   bool // A large write may wait for memory in its turn, which must delay no small one.
}

type writeQueue struct {
	turn        *semaphore.Weighted
	memberCount int // guarded by writeQueues.mutex
}

// acquireTurn waits for the earlier writes in the queue of w, for at most timeout, and only while c is connected.
func (q *writeQueues) acquireTurn(c *call, w write, timeout time.Duration) (release func(), refusal *problem) {
	key := writeQueueKey{w.key, len(w.value) > maxSmallBytes}
	queue := q.joinQueue(key)
	ctx, cancel := context.WithTimeout(c.request.Context(), timeout)
	defer cancel()
	if queue.turn.Acquire(ctx, 1) != nil {
		q.leaveQueue(key)
		return nil, cmp.Or(convertError(c.checkConnection()),
			problemOverloaded.withDetail("waited %v for the record's earlier writes with %s", timeout, requestIDHeader))
	}
	return func() {
		queue.turn.Release(1)
		q.leaveQueue(key)
	}, nil
}

func (q *writeQueues) joinQueue(key writeQueueKey) *writeQueue {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queue := q.queues[key]
	if queue == nil {
		queue = &writeQueue{turn: semaphore.NewWeighted(1)}
		q.queues[key] = queue
	}
	queue.memberCount++
	return queue
}

func (q *writeQueues) leaveQueue(key writeQueueKey) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queue := q.queues[key]
	if queue.memberCount--; queue.memberCount == 0 {
		delete(q.queues, key)
	}
}
