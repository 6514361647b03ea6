package server

import (
	"context"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"

	"pickett.example/maskstore/internal/clock"
)

const (
	tuningInterval = 500 * time.Millisecond
	// The heap may grow between collections by headroomBytes, within these percentages of its live size.
	headroomBytes = 24 << 20
	minGCPercent  = 20
	maxGCPercent  = 100
)

// tuneCollector keeps a large heap from doubling between collections, until ctx ends. The heap is
// mostly the index and idle connections, and requests allocate almost nothing. See journal/connections.md.
func tuneCollector(ctx context.Context) {
	samples := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for current := maxGCPercent; clock.Sleep(ctx, tuningInterval); {
		runtimemetrics.Read(samples)
		// SetGCPercent stops the world, so an unchanged value is not set again.
		if percent := getGCPercent(samples[0].Value.Uint64()); percent != current {
			current = percent
			debug.SetGCPercent(percent)
		}
	}
}

func getGCPercent(liveBytes uint64) int {
	return int(min(max(100*headroomBytes/max(liveBytes, 1), minGCPercent), maxGCPercent))
}
