package gateway

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// queueCapacityBytes is the memory that the running writes of one writeQueueKey may reserve at their start.
// It fits 128 writes without a body, and is half of what small operations are guaranteed.
const queueCapacityBytes = 16 << 20

// writeQueues bounds the running writes of each record, so that a hot record leaves memory for the others.
// The cluster takes them in batches anyway, and a write that waits here has reserved no memory for its operation.
type writeQueues struct {
	mutex  sync.Mutex
	queues map[writeQueueKey]*writeQueue
}

type writeQueueKey struct {
	recordKey string
	isLarge   bool // A large write may wait for memory after its admission, which must delay no small one.
}

type writeQueue struct {
	capacity    *semaphore.Weighted
	memberCount int // guarded by writeQueues.mutex
}

// admitWrite waits until the queue of w has room for it, for at most timeout, and only while c is connected.
func (q *writeQueues) admitWrite(c *call, w write, timeout time.Duration) (release func(), refusal *problem) {
	key := writeQueueKey{w.key, len(w.value) > maxSmallBytes}
	weight := int64(min(estimateReplacement(writeCopyCount, 0, len(w.value)).Bytes, queueCapacityBytes))
	queue := q.joinQueue(key)
	ctx, cancel := context.WithTimeout(c.request.Context(), timeout)
	defer cancel()
	if queue.capacity.Acquire(ctx, weight) != nil {
		q.leaveQueue(key)
		return nil, cmp.Or(convertError(c.checkConnection()),
			problemOverloaded.withDetail("waited %v for the record's earlier writes", timeout))
	}
	return func() {
		queue.capacity.Release(weight)
		q.leaveQueue(key)
	}, nil
}

func (q *writeQueues) joinQueue(key writeQueueKey) *writeQueue {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queue := q.queues[key]
	if queue == nil {
		queue = &writeQueue{capacity: semaphore.NewWeighted(queueCapacityBytes)}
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
