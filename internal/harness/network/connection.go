package network

import (
	"bytes"
	"context"
	"net"
	"sync"
	"time"

	"pickett.example/maskstore/internal/harness/timer"
)

// maxQueuedBytes plays the role of a socket's send buffer: above it, Write blocks.
const maxQueuedBytes = 4 << 20

type segment struct {
	data  []byte
	dueAt time.Time
	// offset is where the segment ends among all bytes in the bottleneck.
	offset float64
}

// connection delays what the client sends by the whole round trip. Replies then need no
// goroutine or buffer of their own, and an idle connection has neither.
type connection struct {
	net.Conn
	link      *link
	queues    *bottleneckPair
	roundTrip time.Duration
	ctx       context.Context // ends with Close
	cancel    context.CancelFunc

	mutex       sync.Mutex
	hasSpace    sync.Cond
	queue       []segment // deliverSegments runs while it is not empty
	queuedBytes int
	linkFreeAt  time.Time
}

func newConnection(conn net.Conn, link *link, queues *bottleneckPair, roundTrip time.Duration) *connection {
	c := &connection{Conn: conn, link: link, queues: queues, roundTrip: roundTrip}
	c.hasSpace.L = &c.mutex
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

func (c *connection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.queuedBytes > maxQueuedBytes && c.ctx.Err() == nil {
		c.hasSpace.Wait()
	}
	if c.ctx.Err() != nil {
		return 0, net.ErrClosed
	}
	condition := c.link.state.Load()
	if now := time.Now(); now.After(c.linkFreeAt) {
		c.linkFreeAt = now
	}
	c.linkFreeAt = c.linkFreeAt.Add(condition.getTransferTime(len(data)))
	offset := c.queues.requests.enqueue(len(data))
	// Only a short wait is predicted here, because the rate may change. deliverSegment waits for the rest.
	wait := min(c.queues.requests.getWait(offset), maxBottleneckWait)
	delay := c.roundTrip + condition.Delay + condition.drawSegmentDelay() + wait
	c.queue = append(c.queue, segment{data: bytes.Clone(data), dueAt: c.linkFreeAt.Add(delay), offset: offset})
	c.queuedBytes += len(data)
	if len(c.queue) == 1 {
		go c.deliverSegments(c.queue[0])
	}
	return len(data), nil
}

func (c *connection) deliverSegments(next segment) {
	for hasNext := true; hasNext; next, hasNext = c.removeFirstSegment() {
		if c.deliverSegment(next) != nil {
			c.Close()
			return
		}
	}
}

func (c *connection) deliverSegment(next segment) error {
	if err := timer.SleepUntil(c.ctx, next.dueAt); err != nil {
		return err
	}
	if err := c.queues.requests.waitUntilSent(c.ctx, next.offset); err != nil {
		return err
	}
	_, err := c.link.waitWhile(c.ctx, func(condition *Condition) bool {
		return condition.CutsRequests || (condition.CutsRequestsAbove > 0 && len(next.data) > condition.CutsRequestsAbove)
	})
	if err == nil {
		_, err = c.Conn.Write(next.data)
	}
	return err
}

func (c *connection) removeFirstSegment() (next segment, hasNext bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queuedBytes -= len(c.queue[0].data)
	c.queue[0] = segment{}
	c.queue = c.queue[1:]
	c.hasSpace.Broadcast()
	if len(c.queue) == 0 {
		return segment{}, false
	}
	return c.queue[0], true
}

func (c *connection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if byteCount == 0 {
		return 0, err
	}
	if c.queues.replies.waitUntilSent(c.ctx, c.queues.replies.enqueue(byteCount)) != nil {
		return 0, net.ErrClosed
	}
	condition, waitErr := c.link.waitWhile(c.ctx, func(condition *Condition) bool { return condition.CutsReplies })
	if waitErr != nil || timer.SleepUntil(c.ctx, time.Now().Add(condition.getTransferTime(byteCount)+condition.drawSegmentDelay())) != nil {
		return 0, net.ErrClosed
	}
	return byteCount, err
}

// Close discards the bytes that are still delayed.
func (c *connection) Close() error {
	c.mutex.Lock()
	c.cancel()
	c.hasSpace.Broadcast()
	c.mutex.Unlock()
	return c.Conn.Close()
}
