package load

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"pickett.example/maskstore/internal/util/clock"
)

const (
	// maxGarbageBytes caps what gc_percent allows. The percentage also applies to the history and to the
	// stacks of waiting callers, so without a cap the peak memory would measure the harness instead of the client.
	maxGarbageBytes = 2 << 30
	// minGCPercent keeps the collector from running all the time on a heap that is far larger than that.
	minGCPercent   = 50
	tuningInterval = 250 * time.Millisecond
)

// tuneCollector applies gcPercent, within maxGarbageBytes, until the returned function is called.
func tuneCollector(ctx context.Context, gcPercent int) (restore func()) {
	ctx, cancel := context.WithCancel(ctx)
	var tuning sync.WaitGroup
	tuning.Go(func() {
		defer debug.SetGCPercent(debug.SetGCPercent(gcPercent))
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
		for current := gcPercent; clock.Sleep(ctx, tuningInterval); {
			metrics.Read(samples)
			liveBytes := max(samples[0].Value.Uint64()+samples[1].Value.Uint64(), 1)
			// SetGCPercent stops the world, so it is called only for a change.
			if next := int(min(max(100*maxGarbageBytes/liveBytes, minGCPercent), uint64(gcPercent))); next != current {
				debug.SetGCPercent(next)
				current = next
			}
		}
	})
	return func() { cancel(); tuning.Wait() }
}
