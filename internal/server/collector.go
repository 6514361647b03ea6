package server

import (
	"context"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"

	"pickett.example/maskstore/internal/util/clock"
)

const (
	tuningInterval = 500 * time.Millisecond
	// The heap may grow between collections by headroomBytes, within these percentages of its live size.
	headroomBytes = 24 << 20
	minGCPercent  = 20
	maxGCPercent  = 100
	// Where that would take over maxCollectionsPerSecond, it may grow by up to maxBusyHeadroomBytes.
	maxCollectionsPerSecond = 6
	maxBusyHeadroomBytes    = 64 << 20
	// gcPercentStep keeps a fluctuating load from changing the percentage in every interval.
	gcPercentStep = 100
	// minHeapBytes is the size to which the runtime applies the percentage if the live heap is smaller.
	minHeapBytes = 4 << 20
)

// tuneCollector keeps a large heap from doubling between collections, and a small one from being collected many times
// a second, until ctx ends. The heap is mostly the index and idle connections. See journal/connections.md and journal/server-speed.md.
func tuneCollector(ctx context.Context) {
	samples := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	runtimemetrics.Read(samples)
	for current := maxGCPercent; ; {
		previousBytes := samples[1].Value.Uint64()
		if !clock.Sleep(ctx, tuningInterval) {
			return
		}
		runtimemetrics.Read(samples)
		bytesPerSecond := (samples[1].Value.Uint64() - previousBytes) * uint64(time.Second/tuningInterval)
		// SetGCPercent stops the world, so an unchanged value is not set again.
		if percent := getGCPercent(samples[0].Value.Uint64(), bytesPerSecond); percent != current {
			current = percent
			debug.SetGCPercent(percent)
		}
	}
}

func getGCPercent(liveBytes, allocatedBytesPerSecond uint64) int {
	liveBytes = max(liveBytes, minHeapBytes)
	idlePercent := min(max(100*headroomBytes/liveBytes, minGCPercent), maxGCPercent)
	busyPercent := 100 * min(allocatedBytesPerSecond/maxCollectionsPerSecond, maxBusyHeadroomBytes) / liveBytes
	return int(max(idlePercent, busyPercent/gcPercentStep*gcPercentStep))
}
