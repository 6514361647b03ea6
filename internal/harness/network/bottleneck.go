package network

import (
	"context"
	"sync"
	"time"

	"pickett.example/maskstore/internal/util/clock"
)

// BytesPerMegabit converts the unit of scenario files.
const BytesPerMegabit = 1e6 / 8

const (
	// A TCP packet on Ethernet with an MTU of 1,500 bytes.
	packetPayloadBytes = 1448
	packetHeaderBytes  = 66

	// A shorter wait is skipped, because a sleep would overshoot it. The bytes still delay later ones.
	minBottleneckWait = 500 * time.Microsecond
	// A waiter notices a change of the rate after at most this time.
	maxBottleneckWait = 100 * time.Millisecond
)

// bottleneck is one direction of a link: a first-in, first-out queue that all connections and datagrams
// share. It only counts bytes, which stay with their senders.
type bottleneck struct {
	mutex          sync.Mutex
	bytesPerSecond float64 // 0 is unlimited
	enqueuedBytes  float64
	sentBytes      float64 // as of updatedAt
	updatedAt      time.Time

	datagrams     []queuedDatagram // those that enqueueDatagram has not yet seen leave
	datagramBytes int
}

type queuedDatagram struct {
	offset    float64
	byteCount int
}

// bottleneckPair is both directions of a link.
type bottleneckPair struct{ requests, replies bottleneck }

func (p *bottleneckPair) setRate(bytesPerSecond float64) {
	p.requests.setRate(bytesPerSecond)
	p.replies.setRate(bytesPerSecond)
}

// lockAndUpdate brings sentBytes up to the present. The caller unlocks the mutex.
func (b *bottleneck) lockAndUpdate() {
	b.mutex.Lock()
	now := time.Now()
	b.sentBytes, b.updatedAt = min(b.sentBytes+b.bytesPerSecond*now.Sub(b.updatedAt).Seconds(), b.enqueuedBytes), now
	if b.bytesPerSecond == 0 {
		b.sentBytes = b.enqueuedBytes
	}
}

func (b *bottleneck) setRate(bytesPerSecond float64) {
	b.lockAndUpdate()
	defer b.mutex.Unlock()
	b.bytesPerSecond = bytesPerSecond
}

// enqueue adds byteCount bytes with their packet headers, and returns the offset at which they end.
func (b *bottleneck) enqueue(byteCount int) (offset float64) {
	b.lockAndUpdate()
	defer b.mutex.Unlock()
	return b.appendBytes(byteCount)
}

// enqueueDatagram is enqueue, but drops the datagram if the queue would then hold more than maxQueuedBytes of
// datagrams. 0 is unlimited. TCP's bytes do not count, because a real sender keeps its backlog in its own socket.
func (b *bottleneck) enqueueDatagram(byteCount, maxQueuedBytes int) (offset float64, isAccepted bool) {
	b.lockAndUpdate()
	defer b.mutex.Unlock()
	if maxQueuedBytes == 0 {
		return b.appendBytes(byteCount), true
	}
	for len(b.datagrams) > 0 && b.datagrams[0].offset <= b.sentBytes {
		b.datagramBytes -= b.datagrams[0].byteCount
		b.datagrams = b.datagrams[1:]
	}
	if b.datagramBytes+byteCount > maxQueuedBytes {
		return 0, false
	}
	offset = b.appendBytes(byteCount)
	b.datagrams = append(b.datagrams, queuedDatagram{offset, byteCount})
	b.datagramBytes += byteCount
	return offset, true
}

func (b *bottleneck) appendBytes(byteCount int) (offset float64) {
	packetCount := (byteCount + packetPayloadBytes - 1) / packetPayloadBytes
	b.enqueuedBytes += float64(byteCount + packetCount*packetHeaderBytes)
	return b.enqueuedBytes
}

// getWait returns the time until offset is sent at the current rate.
func (b *bottleneck) getWait(offset float64) time.Duration {
	b.lockAndUpdate()
	defer b.mutex.Unlock()
	if offset <= b.sentBytes {
		return 0
	}
	return time.Duration((offset - b.sentBytes) / b.bytesPerSecond * float64(time.Second))
}

func (b *bottleneck) waitUntilSent(ctx context.Context, offset float64) error {
	for wait := b.getWait(offset); wait > minBottleneckWait; wait = b.getWait(offset) {
		if !clock.Sleep(ctx, min(wait, maxBottleneckWait)) {
			return ctx.Err()
		}
	}
	return nil
}
