package network

import (
	"context"
	"sync"
	"time"

	"pickett.example/maskstore/internal/clock"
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

// bottleneck is one direction of a server's link: a first-in, first-out queue that all connections
// share, and that never drops. It only counts bytes, which stay with their connections.
type bottleneck struct {
	mutex          sync.Mutex
	bytesPerSecond float64 // 0 is unlimited
	enqueuedBytes  float64
	sentBytes      float64 // as of updatedAt
	updatedAt      time.Time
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
